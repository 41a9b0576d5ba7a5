# A stalled disk stops the schedules of its node's captures

State: open
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** Its captures stayed `running` and stale for as long as the stall lasted, though the node had lost its shards.

**Cause.** The refresh blocks on the node's own disk, and its heartbeats keep its write alive. The next holder gives way to whatever is pending.

**Fix.** None yet. The controller could fail an ailing node's writes. Killing the node ends it.

**Test.** `bugs/open/faults/stalled_disk_stops_its_nodes_schedules.py` is expected to fail.

**Cost.** None.
