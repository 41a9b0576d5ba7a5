# Under `DMY`, `SET $v = '1.2.3'` can be refused though no capture casts it

State: open
Class: refused
Found by: a tester (a model) of the fixes to purges, grants and dates

**How it showed.** It gets `0A000` if another text of the same aggregation is cast to a date. Version 0.4 refuses it too.

**Cause.** `casts_to_date` (`capture/src/ask/dated_parameters.rs`) takes every text that an operator makes for a carrier of the parameter.

**Fix.** None was tried. `RESET DateStyle` for that statement.

**Test.** `bugs/open/refused/day_first_refuses_a_version_that_no_capture_casts.py`.

**Cost.** None.
