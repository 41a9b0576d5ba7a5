# A backup waits minutes for a node that loses S3 while it copies

State: open
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** A small backup took over 100 s.

**Cause.** [Only the first look](backup_waits_minutes_for_a_node_without_s3.md) at the archive is bounded. The copying waits out the library's retries, and its error does not leave the shard to the coordinator.

**Fix.** None was tried.

**Test.** `bugs/open/faults/backup_waits_for_a_node_that_loses_s3_midway.py`.

**Cost.** None.
