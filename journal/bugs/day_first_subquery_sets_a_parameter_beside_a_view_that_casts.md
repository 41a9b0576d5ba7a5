# Under `DMY`, a subquery's date for a parameter has the month first beside a view that casts a text

State: open
Class: wrong
Found by: a tester (a model) of the last fixes to captures, dates and purges

**How it showed.** `SET $d = (SELECT '01/04/2026')` gives 4 January if the question also reads such a view. Version 0.4 does too.

**Cause.** [The check of that value](day_first_text_from_a_subquery_sets_a_parameter_month_first.md) is not made under `Dates::AsStored`.

**Fix.** None was tried. Where the value is known, it is no longer known whether its statement is the session's or a view's. Use an ISO date.

**Test.** `bugs/open/wrong/day_first_subquery_sets_a_parameter_beside_a_view_that_casts.py`.

**Cost.** None.
