# A retired node's disk keeps the replicated tables, and no `PURGE` reaches them

State: open
Class: security

**How it showed.** One of four nodes was retired and exited. A row of a replicated table was then deleted and purged. It left three disks
and stayed on the fourth. Version 0.2 promised erasure of "each node", and of "one that was down when it returns". A retired node never
returns, but its disk was not among the things that were left to the operator. To add it to that list, as docs/sql.md now does, mends nothing.

**Cause.** A node sheds only its copies of shards. It reads the replicated files until its last statement ends, and then exits.

**Fix.** None yet. For a node that is dead when it is retired there is none, since no process has its disk. A living one could remove its files
as it exits. That was not built: its proof that all has three copies elsewhere is from before it waited for its writes, which can take hours, and
it has by then given up the lock on a folder that the operator may be using again. It would need a second `hand_over` before it closes.
Until then, empty the folder once `whatif.nodes` no longer lists the node.

**Test.** `bugs/open/security/retired_disk_keeps_purged_rows.py`.

**Cost.** None.
