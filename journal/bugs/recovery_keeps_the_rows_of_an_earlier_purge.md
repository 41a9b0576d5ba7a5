# A recovery keeps purged rows on the disks, if a transaction still held them when the power failed

State: mended
Class: security
Found by: a tester (a model) of recovery

**How it showed.** `PURGE` succeeded beside an open transaction. After a power cut and a recovery without one voter, the rows stayed on the other four disks. Version 0.4 removed them.

**Cause.** While a node may be on the other side of a recovery, `unsettled_recovery` in `control/controller.rs` kept every manifest from before it, even one that neither side names.

**Fix.** It keeps only those that had a name at the recovery. Heartbeats count the recoveries, and for a node that has missed an earlier one too it keeps [all since the last purge](second_recovery_keeps_purged_rows.md).

**Test.** `files_that_lost_their_name_before_a_recovery…` in `simulation/keeping.rs`.

**Cost.** None.
