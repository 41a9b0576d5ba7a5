# A `RESTORE` that failed left time zones refused

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** The cluster's own queries over `Europe/Paris` got `55000` from then on. It came with [an earlier fix](restore_goes_back_to_superseded_time_zones.md).

**Cause.** The backup's edition was noted by a commit of its own, before that of the restore.

**Fix.** It is a part of the restore's first commit.

**Test.** `bugs/mended/failed_restore_leaves_time_zones_refused.py`.

**Cost.** None.
