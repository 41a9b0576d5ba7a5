# A `BACKUP` whose key may list and write, but not read, fails

State: mended
Class: refused
Found by: a tester (a model) of the mends of founding, disks and backups

**How it showed.** It copied everything, and then got 403.

**Cause.** The mend of [a deleted archive](backup_succeeds_though_its_archive_was_deleted.md) read the backup's mark.

**Fix.** It lists the mark.

**Test.** `copy_s3::a_backup_needs_no_right_to_read_and_no_store_after_its_record`.

**Cost.** Such a key cannot check the files that the archive has, so each backup writes them all again.
