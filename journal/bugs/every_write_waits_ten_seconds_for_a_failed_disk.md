# While one node of five runs on a failed disk, every write on the other nodes takes ten seconds, for as long as that node runs

State: open
Class: faults
Found by: a tester (a model) of the cluster

**How it showed.** Long after that node had lost its shards and its vote, each one-row `INSERT` took the whole `unreachable_timeout`, and then succeeded.

**Cause.** `Write::conclude` waits for `Map::voters_possible()` voters. That counts every node that is up, also one that cannot run etcd.

**Fix.** None yet. Count the nodes that can vote.

**Way round.** Stop that node.

**Test.** `bugs/open/faults/every_write_waits_ten_seconds_for_a_failed_disk.py`.

**Cost.** None.
