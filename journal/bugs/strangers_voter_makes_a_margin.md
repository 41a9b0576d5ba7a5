# Another cluster's voter was counted as the fourth that has a write

State: mended
Class: lost
Found by: a second reader

**How it showed.** Two of five nodes were down, and the address of one had passed to another cluster with the same credentials. The three
acknowledged a write, which then would not have outlived two losses.

**Cause.** A writer asked whichever etcd listens at a voter's address whether it is caught up. From reading, it could also become a witness
of that catalog's mark, which its own history lacks, and so stop all its voters.

**Fix.** An etcd counts only if it bears the catalog's own number (`voters/margin.rs`).

**Test.** `another_clusters_voter_at_a_voters_address_makes_no_margin`, there.

**Cost.** None.
