# Under `DMY`, a sweep's `'01.04'` has the month first if stored SQL adds the year

State: mended
Class: wrong
Found by: a tester (a model) of the last fixes to captures, dates and purges

**How it showed.** A named scenario cast `$x || '.2026'`, and took 4 January. Version 0.4 does too.

**Cause.** `may_have_a_day_first` (`language/src/bind/dates.rs`) lets two numbers pass unless a slash is between them.

**Fix.** [Each cast that is left in a plan refuses such a value when it meets one](../where-a-text-becomes-a-date.md#at-the-value). Nothing guesses at a sweep's texts any more.

**Test.** `load_dates::with_the_day_first_a_cast_refuses_an_ambiguous_value_wherever_it_is_written`.

**Cost.** None.
