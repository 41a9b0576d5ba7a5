# A backup that falls inside a `PURGE` restores a capture that keeps the erased customer

State: mended
Class: security
Found by: a tester (a model) of durability

**How it showed.** In the restored cluster the purge had taken effect, and nothing refreshed the capture.

**Cause.** What is left of a purge is known only by its running writes, which no backup had.

**Fix.** A backup has the purges that were announced at its instant, and `RESTORE` finishes them as it would a dead node's. If its node dies between the commit and that, or the backup is an earlier version's, the captures stay `unpurged` until the next `PURGE`.

**Test.** `backups::a_purge_that_a_backup_fell_into_is_finished_after_the_restore`.

**Cost.** A new field in a backup's record.
