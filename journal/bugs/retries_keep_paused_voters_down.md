# After all voters were paused, the nodes' retries keep them down

State: mended
Class: faults
Found by: scaling down a collapse on 1,000 machines

**How it showed.** 40 nodes, whose etcds have 9% of a core each, take writes and renew every lease. All voters are then paused for 30 s. No write was taken
in the 90 s after they woke, with no other client. Once the other nodes had been paused too, and woken one by one, the same voters took it.

**Cause.** A node without an answer calls all five voters, and shakes hands with each anew every 5 s. The kernel keeps the abandoned connections of a paused etcd,
which works through them when it wakes, while new ones are abandoned behind them. Transactions are sent again and the leader is searched for, with no budget.

**Fix.** Only voters and [delegates](../delegates.md) call etcd, each with one batch out at a time, and a member whose delegate is overdue turns to other delegates and not to etcd.
Lateness drops no link. Copies of a transaction back off and come out of a budget, and one search for the leader serves them all.

**Test.** `bugs/mended/clusters/retries_keep_paused_voters_down.py`, which pauses the voters for a minute and asks for a write and full health in 30 s, and `simulation/crowds.rs`.

**Cost.** A node that alone can reach the voters, while its three delegates answer it and cannot, loses its lease.
