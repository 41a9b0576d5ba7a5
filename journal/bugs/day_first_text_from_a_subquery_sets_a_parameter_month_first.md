# Under `DMY`, a subquery sets a parameter that a capture reads with the month first

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to purges, grants and dates

**How it showed.** `SET $d = (SELECT '01/04/2026')` gave 4 January. Version 0.4 refuses it.

**Cause.** Only constants were checked, by the binder.

**Fix.** The subquery's value is checked too (`Earlier::setting` in `capture/src/ask/database.rs`). It is not in stored SQL, nor beside stored SQL that has doubtful dates of its own. A tester (a model) found that a first version of the check was never reached.

**Test.** `load_dates::with_the_day_first_no_parameter_of_a_capture_is_read_otherwise`.

**Cost.** None.
