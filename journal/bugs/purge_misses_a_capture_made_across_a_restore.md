# A purge passes over a capture that was being made during a restore

State: mended
Class: security
Found by: a tester (a model) of backups and recoveries

**How it showed.** Its table was dropped and restored while it ran. It committed with the dropped table's rows, and after a later `PURGE` still had an erased customer, without being `unpurged`.

**Cause.** That of [a transaction across a restore](transaction_from_before_a_restore_overwrites_it.md). The pinned version had a higher number than the purged one.

**Fix.** A capture [of another history](../one-history.md) does not commit, and starts again.

**Test.** `nothing_that_was_begun_before_a_restore_is_merged_with_what_that_brings` in `session/tests/it/overlaps.rs`.

**Cost.** None.
