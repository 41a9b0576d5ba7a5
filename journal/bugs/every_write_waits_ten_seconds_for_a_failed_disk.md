# While one node of five runs on a failed disk, every write on the other nodes takes ten seconds, for as long as that node runs

State: mended
Class: faults
Found by: a tester (a model) of the cluster

**How it showed.** Long after that node had lost its shards and its vote, each one-row `INSERT` took the whole `unreachable_timeout`, and then succeeded.

**Cause.** `Write::conclude` waits for `Map::voters_possible()` voters. That counts every node that is up, also one that cannot run etcd.

**Fix.** The leader tells when no further voter is in sight, and a write then waits only for those that work ([who can do the job](../who-can-do-the-job.md)). It still needs four.

**Test.** `no_write_waits_for_a_node_that_is_up_and_cannot_vote` in `simulation/voting.rs`.

**Cost.** None.
