# A restore takes an empty cluster's backup for the latest

State: mended
Class: lost

Found by: a second reader of the backups

**How it showed.** A new cluster sent `BACKUP` to the old one's archive, as its `cron` would, before it was restored. `RESTORE` then succeeded, and brought nothing.
After a rehearsal's backup it would have brought old rows. The right backup could still be had by its number.

**Cause.** The latest was the one with the highest number, whoever had made it. And since numbers are given at the end, a slow backup passed for later than one that had overtaken it.

**Fix.** A backup records its cluster, and the highest number when it began. Among several clusters' backups `RESTORE` asks for a number. Only those that overlap are ordered by the clock
(`Archive::latest` in `load/src/backup/archive.rs`). To refuse the second cluster's `BACKUP` instead would leave a restored cluster without backups.

**Test.** `the_latest_backup_is_neither_an_overtaken_one_nor_another_clusters` in `whatif/tests/it/backups.rs`.

**Cost.** A restore without a number reads the record of every backup.
