# A backup or a restore hangs if one node's downloads from S3 do

State: mended
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** One node got only small replies, as with a wrong MTU. A second backup, which reads what is there, had no reply after 150 s. Nor had a restore after 70 s.

**Cause.** [Only uploads](backup_fails_for_one_nodes_way_to_s3.md) could be overdue.

**Fix.** So can every request of a transfer, by the same limit (`Archive::watched`).

**Test.** `bugs/timed/backup_and_restore_hang_for_one_nodes_downloads.py`.

**Cost.** As for uploads.
