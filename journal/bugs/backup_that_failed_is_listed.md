# A `BACKUP` that fails with an error other than 40003 exists all the same

State: mended
Class: wrong
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** The store failed just after it had taken the record. The statement failed, and `SHOW BACKUPS` listed the backup.

**Cause.** The mend of [a deleted archive](backup_succeeds_though_its_archive_was_deleted.md) took any error of its last look for a deletion.

**Fix.** Only a listing without the mark fails the backup, and with 40003.

**Test.** `copy_s3::a_backup_needs_no_right_to_read_and_no_store_after_its_record`.

**Cost.** None.
