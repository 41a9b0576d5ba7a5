# A `PURGE` that fails with an ordinary error has taken effect in part

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** It gave `42P01`, and the pinned versions were gone.

**Cause.** It commits and then refreshes, and passed on the refresh's own code.

**Fix.** Any error after its commit is `WI004`, a timeout and a cancel too. `whatif.captures` has `unpurged` for what is
left.

**Test.** `a_purge_that_is_done_in_part_says_so_and_shows_what_is_left` in `session/tests/it/versions.rs`.

**Cost.** A new code, and a new column.
