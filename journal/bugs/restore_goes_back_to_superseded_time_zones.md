# A restored cluster answered by time zones that its original had superseded

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** The new cluster was started without `--time-zones`. A view put calls in another month, and a schedule stored that.

**Cause.** A backup did not have the edition that its cluster had noted.

**Fix.** It has. A restore's commit notes that edition if it is the later one. Each statement looks at what is noted, so the nodes at once refuse the zones that have changed. A backup of version 0.4 has no edition to go by.

**Test.** `bugs/mended/restore_goes_back_to_superseded_time_zones.py`.

**Cost.** One optional field in a backup's record.
