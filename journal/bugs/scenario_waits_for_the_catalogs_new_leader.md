# A scenario on a capture that was being changed waited up to 4.4 s when the catalog's leader was lost

State: mended
Class: faults
Found by: the promise check

**How it showed.** Once in seed 508 of the promise check, with two voters lost in the midst of commits. For long no cause was known. Aimed at, on seven
nodes, the waits are 1.2, 2.0 and 2.8 s, while a capture that nobody changes is answered in milliseconds.

**Cause.** A node that has been warned of a change must ask the catalog whether it is enacted. Without a leader, it sent that to the voters in turn, the silent ones too, and
ever more slowly: after 0.4, 0.8, 1.2, 2.0, 2.8, 3.6 and 4.4 s. So it could hear of the new leader three seconds after the election.
The record of seed 508 is gone, so only its circumstances and its 4.4 s say that this was the cause there.

**Fix.** A node whose transaction is overdue asks each voter whether it leads, ten times a second, and sends it once more to one that leads in a later term (`etcd/election.rs`).
A leader that has lost its quorum says for up to 2 s that it leads, so one that answers in the old term has the search repeated, five times in all.

What is left is [the election itself](scenario_waits_out_the_catalogs_elections.md).

**Test.** By the clock, `bugs/timed/scenario_waits_for_the_catalogs_new_leader.py`. The tests in `etcd/election.rs` hold the search, and those in `etcd/catalog.rs` its use.

**Cost.** One call to each voter for each 0.4 s that a transaction takes, up to five. While no leader answers, up to 40 in a search, which large clusters spread over more time.
