# A schedule stops if its node steps aside during a refresh, and its table keeps being written

State: mended
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** The captures that a limping node was refreshing stayed as they were for minutes, with no `refresh_error`.

**Cause.** Since [such a node reserves nothing](writes_wait_for_the_commit_of_a_lossy_node.md), its commit kept losing to inserts. The other nodes gave way to its pending write.

**Fix.** A schedule gives way to no write of a node that limps, as to none of one that ails.

**Test.** The end of `a_write_that_is_stuck_on_a_stalled_disk_is_pending_but_not_worth_waiting_for` in `simulation/pending.rs`.

**Cost.** A statement that writes to a scheduled capture through a limping node may have to start again.
