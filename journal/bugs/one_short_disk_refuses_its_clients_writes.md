# One disk of five that is below its reserve has every write that is sent to its node refused with `53100`

State: open
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** Four disks were nearly empty. The fifth node was `up` and passed `/readyz`, but an `INSERT`, a capture and even a `REVOKE` got `53100` there.

**Cause.** `Replicator::stage_bytes`, and probably the loader, put each new file on the coordinator's own disk first.

**Fix.** None yet. Stage on any nodes that have room.

**Way round.** Send writes to another node.

**Test.** `bugs/open/faults/one_short_disk_refuses_its_clients_writes.py`.

**Cost.** None.
