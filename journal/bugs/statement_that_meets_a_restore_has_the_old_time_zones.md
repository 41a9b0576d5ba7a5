# A statement that begins just as a `RESTORE` commits has the old time zones

State: open
Class: wrong
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** The backup was from a cluster with later rules. A waiting client's first answer was an hour off, and only the next got `55000`.

**Cause.** `Session::call` heeds the edition before the statement's snapshot is taken, which may be the first news of the restore.

**Fix.** None was tried. Giving the new cluster the old one's `--time-zones` avoids it.

**Test.** `bugs/open/wrong/statement_that_meets_a_restore_has_the_old_time_zones.py`.

**Cost.** None.
