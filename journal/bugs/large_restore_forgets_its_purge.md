# A restore in lots could forget the purge that its backup fell into

State: mended
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** The capture kept the erased customer, and nothing was pending. It came with [an earlier fix](restored_purge_is_lost_with_the_restoring_node.md).

**Cause.** After the first of its commits a restore has no write running and no entry, so it passed for one that had failed.

**Fix.** It is unsettled for as long as its mark has a name.

**Test.** `a_purge_that_a_backup_fell_into_is_finished_after_the_restore` in `whatif/tests/it/backups.rs`.

**Cost.** None.
