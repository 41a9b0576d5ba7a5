# A purge that is finished after a restore goes by the settings of whoever restores

State: mended
Class: security
Found by: a tester (a model), as a lead

**How it showed.** Under a small `capture_budget` in the restoring session, the capture stayed `unpurged`, with the erased rows.

**Cause.** Only a purge that was taken over from a dead node had its saved settings applied.

**Fix.** Both get them from one function.

**Test.** `backups::a_purge_that_a_backup_fell_into_is_finished_after_the_restore`, which now restores under such a budget.

**Cost.** None.
