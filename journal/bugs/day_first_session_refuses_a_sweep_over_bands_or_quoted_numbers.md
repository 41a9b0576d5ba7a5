# Under `DMY`, a sweep over `'18-25'` is refused beside a view that casts a text to a date

State: mended
Class: refused
Found by: a tester (a model) of the fixes to sweeps, classes and the protocol

**How it showed.** It got `0A000`. Version 0.4 answers it.

**Cause.** [The test for a listed date](day_first_text_in_a_sweeps_plain_list_still_has_the_month_first.md) took any two numbers up to 31 for one.

**Fix.** Two numbers count only with a slash between them. So a stored statement that adds a year to `'1.4'` reads the month first.

**Test.** `load_dates::with_the_day_first_no_part_of_a_sweeps_text_becomes_a_date`.

**Cost.** None.
