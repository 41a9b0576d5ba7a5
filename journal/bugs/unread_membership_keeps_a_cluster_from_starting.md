# One failed read of `voter/membership` on every node keeps a cluster down, without a word

State: mended
Class: faults
Found by: the check that fails each kind of file call

**How it showed.** Three nodes started at once, and that read failed once on each. They went on looking for their cluster until they were restarted.

**Cause.** A node [starts without that file](bad_sector_in_the_membership_keeps_a_node_from_starting.md), since the others know the voters too. It never tried again.

**Fix.** A node that has known a cluster, and knows of no voters, reads the file again in each round, and logs why it cannot.

**Test.** `a_membership_that_could_not_be_read_at_the_start_is_read_again` in `simulation/voting.rs`. `bugs/timed/one_failed_file_call_loses_no_cluster.py` is the check: it fails about 170 kinds of call at a cluster's start, and over 100 in a recovery. It does not reach etcd's own calls.

**Cost.** None.
