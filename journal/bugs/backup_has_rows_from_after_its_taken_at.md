# A backup has rows that were sent seconds after its `taken_at`, so the drill for a lost cluster loads them twice

State: open
Class: wrong
Found by: a tester (a model) of durability

**How it showed.** The node that ran `BACKUP` was cut off for some seconds. Its backup had a row that was sent 2 s after `taken_at`. The manual says to load again what came after that time.

**Cause.** `save` in `load/src/backup/mod.rs` reads the clock before two calls of the catalog that may wait.

**Fix.** None yet. Read it when the snapshot is taken.

**Way round.** Load again with `NEW_FILES`, or look at what the restored tables have.

**Test.** `bugs/open/wrong/backup_has_rows_from_after_its_taken_at.py`.

**Cost.** None.
