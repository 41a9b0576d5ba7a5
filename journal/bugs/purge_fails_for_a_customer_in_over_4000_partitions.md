# PURGE fails with 53400, however often it is sent, once deleted rows lie in over 4,000 partitions of a shard

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The rows stay on the disks. Meter readings are partitioned by the hour, and loaded in two lots of 2,010 hours. The DELETE of one meter
succeeds, and masks a row in each file. PURGE then gives "the rows fall into more than 4000 partitions". Six months of hours, or eleven years of days, are
enough. Control: the erasure of another meter when only the first lot is there.

**Cause.** `without_masked_rows` (crates/load/src/rewrite.rs) sends the rows of all masked files through one `stage`, whose `partitioned`
(crates/load/src/writer.rs) refuses a buffer with more than MAX_PARTITIONS_AT_ONCE. `Reshard::run` (crates/load/src/backup/reshard.rs) avoids that by taking the
files in lots.

**Fix.** None yet.

**Test.** `bugs/long/refused/purge_fails_for_a_customer_in_over_4000_partitions.py`, which is expected to fail.
