# Just after an outage of the catalog, a transaction that only read could get `40001`

State: mended
Class: faults
Found by: the promise check

**How it showed.** Seed 508 of the promise check, on 12 nodes.

**Cause.** A snapshot was taken while a name that it did not yet want was in doubt. When that was settled the other way,
the snapshot was refused as too old.

**Fix.** The snapshot keeps what the doubted proposal would change, and if that turns out to be made, counts all of it
as made before its instant. Its keys were locked from before then, so nothing else in the snapshot can depend on what it
replaces.

**Test.** `simulation::forgetting::a_snapshot_that_was_taken_in_doubt_can_be_read_once_that_is_settled`.

**Cost.** None.
