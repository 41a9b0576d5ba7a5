# A stalled disk stops the schedules of its node's captures

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** Its captures stayed `running` and stale for as long as the stall lasted, though the node had lost its shards.

**Cause.** The refresh blocks on the node's own disk, and its heartbeats keep its write alive. The next holder gives way to whatever is pending.

**Fix.** A schedule gives way to no write of an ailing node. Should that wake up, the second of the two commits fails. To fail all its writes would have cost a long capture for a short stall.

**Test.** `a_write_that_is_stuck_on_a_stalled_disk_is_pending_but_not_worth_waiting_for` in `simulation/pending.rs`. `bugs/timed/stalled_disk_stops_its_nodes_schedules.py` has the schedules too.

**Cost.** A statement that writes to a scheduled capture through an ailing node may have to start again.
