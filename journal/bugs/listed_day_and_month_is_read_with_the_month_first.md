# Under `DMY`, a sweep's `'01.04'` has the month first if stored SQL adds the year

State: open
Class: wrong
Found by: a tester (a model) of the last fixes to captures, dates and purges

**How it showed.** A named scenario cast `$x || '.2026'`, and took 4 January. Version 0.4 does too.

**Cause.** `may_have_a_day_first` (`language/src/bind/dates.rs`) lets two numbers pass unless a slash is between them.

**Fix.** To count any two numbers was tried, and [refused bands and fractions](day_first_session_refuses_a_sweep_over_bands_or_quoted_numbers.md). Use `to_date`.

**Test.** `bugs/open/wrong/listed_day_and_month_is_read_with_the_month_first.py`.

**Cost.** None.
