# Under `DateStyle DMY`, a cast of a text that ends in an interval has the month first

State: open
Class: wrong
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** Over a view, `CAST(written || ' ' || interval '8 hours' AS timestamp)` gives January 4 for April 1. Version 0.4 does so too.

**Cause.** `casts_to_date` goes by tokens, and its exemption for `interval` also applies after `||`.

**Fix.** None was tried. The binder should decide.

**Test.** `bugs/open/wrong/day_first_cast_that_ends_in_an_interval_has_the_month_first.py`.

**Cost.** None.
