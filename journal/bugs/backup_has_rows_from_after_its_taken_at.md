# A backup has rows that were sent seconds after its `taken_at`

State: mended
Class: wrong
Found by: a tester (a model) of durability

**How it showed.** The node that ran `BACKUP` was cut off for some seconds, and its backup had rows from that time.

**Cause.** The clock was read before two requests to the catalog, which may wait.

**Fix.** The clock is read just before the snapshot, which is taken again if it took over 20 ms. That allowance doubles with each try. So a backup has all that was acknowledged before `taken_at`, and at most what was committed in that short time after it.

**Test.** `bugs/mended/backup_has_rows_from_after_its_taken_at.py`, since it takes a firewall.

**Cost.** At times one more read of the catalog.
