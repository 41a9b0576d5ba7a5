# Under `DateStyle DMY`, a part of a sweep's text still had the month first

State: mended
Class: wrong
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** A named scenario cast `split_part($d, …)`, or a subquery's column. It came with the move of that check into the binder, and was in no release.

**Cause.** Only a whole input, within the cast's own operand, was looked at.

**Fix.** Stored SQL casts no computed text to a date while a sweep has a text with a digit that is no plain date.

**Test.** `load_dates::with_the_day_first_no_part_of_a_sweeps_text_becomes_a_date`.

**Cost.** Under `DMY`, a sweep of codes such as `plan 7` gets `0A000` beside a view that casts a text to a date.
