# A purge that a backup fell into is never finished, if the restoring node dies during its commit

State: mended
Class: security
Found by: a tester (a model) of the mends of the cluster

**How it showed.** The restore took effect, and its node was killed before it replied. Nothing was pending, and the capture kept the erased customer, though it was listed as `unpurged`. By reading, `40003` does the same.

**Cause.** [The purge is announced](restored_purge_is_never_finished.md) only once the restore has returned.

**Fix.** It is announced before the commit, as any purge is. Whoever finishes it first waits until the restore is settled. A restore that cannot announce it fails.

**Test.** `a_purge_that_a_backup_fell_into_is_finished_after_the_restore` in `whatif/tests/it/backups.rs`, whose node now also dies just after the swap. The script, which raced that moment, is gone.

**Cost.** None.
