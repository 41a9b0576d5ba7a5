# A capture that a crash interrupted was pushed out of `whatif.captures` by other people's conflicts

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** After 64 failed writes to tables its row was gone.

**Cause.** All failed writes shared one list of 64.

**Fix.** 64 are kept of each sort: by kind, by owner, and by whether they were interrupted. At most 512 are kept in all,
and the longest lists give way first.

**Test.** `simulation::catalogs::an_interrupted_write_stays_listed_however_many_others_fail`.

**Cost.** Nodes cache up to 512 failures.
