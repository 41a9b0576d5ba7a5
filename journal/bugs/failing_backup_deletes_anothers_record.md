# A `BACKUP` that finds its archive deleted removes a later backup's record

State: mended
Class: lost
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** The archive was deleted and begun anew while a backup's last look was slow. That backup then deleted the new `backups/1`.

**Cause.** The mend of [a deleted archive](backup_succeeds_though_its_archive_was_deleted.md) took its record back by number.

**Fix.** No record is ever removed. The statement gets 40003.

**Test.** `copy_s3::a_backup_whose_files_are_deleted_meanwhile_fails_or_can_be_restored`.

**Cost.** After that error `SHOW BACKUPS` may list a backup whose files are gone, and the next must be taken.
