# The upgrade from 0.4 shifts the columns of a `COMPARE` whose capture has a namesake in another schema

State: open
Class: wrong
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** A view and a scenario over `answer('COMPARE …')` go from 7 to 0, with no error.

**Cause.** If the schemas disagree, no columns are recorded, and `is_in_doubt` passes over such calls.

**Fix.** None was tried.

**Test.** `bugs/open/wrong/upgrade_shifts_a_compare_whose_capture_has_a_namesake.py`, with 0.4's program in `EARLIER`.

**Cost.** None.
