# A backup waits minutes for a node that loses S3 while it copies

State: mended
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** A small backup took over 100 s.

**Cause.** [Only the first look](backup_waits_minutes_for_a_node_without_s3.md) at the archive is bounded. The copying waits out the library's retries, and its error does not leave the shard to the coordinator.

**Fix.** A node keeps looking at the archive while it copies, and leaves its shards to the coordinator after two looks in vain, which takes about 20 s. That goes for a restore too.

**Test.** `bugs/timed/backup_waits_for_a_node_that_loses_s3_midway.py`.

**Cost.** One small read every five seconds, on each node that copies.
