# A backup is listed twice if S3's reply to its record is lost

State: mended
Class: faults
Found by: a tester (a model) of backups, in the code

**How it showed.** One `BACKUP` made the backups 1 and 2.

**Cause.** The library sent the request again, and was told that the key exists. That was taken for another backup's record.

**Fix.** A record with the very same bytes is its own. Without the right to read the archive, it still takes the next number.

**Test.** `bugs/mended/backup_whose_reply_is_lost_is_listed_twice.py`.

**Cost.** None.
