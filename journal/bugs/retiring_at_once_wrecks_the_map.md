# Retirements that were sent together left fewer than three nodes, and shards without holders

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Four retirements on five nodes were all accepted, and every query then aborted its node.

**Cause.** The count of staying nodes was no condition of the write. With fewer than three nodes, `balance` kept nodes at ranks that it then cut off.

**Fix.** A retirement is a compare-and-swap on the map and on the last retirement. `balance` closes up the ranks first.

**Test.** `retirements_at_once_leave_three_nodes` in `cluster/src/simulation/keeping.rs`. `the_last_nodes_hold_every_shard` in `placement/balance.rs`.

**Cost.** One more key in the catalog.
