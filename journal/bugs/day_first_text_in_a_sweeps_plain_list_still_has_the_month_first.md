# Under `DateStyle DMY`, a part of a text in a sweep's plain list had the month first

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** A named scenario cast `split_part($d, ' to ', 1)` to a date. `SWEEP $d IN ('01/04/2026 to 02/04/2026')` deleted the row of 4 January. Version 0.4 refused it.

**Cause.** A computed cast in stored SQL is refused beside a sweep's doubtful text, but a list's strings have no type yet, and were left out.

**Fix.** They count if some run of numbers in them begins with what can be a day and a month, and has a slash or a third number. To count all would refuse a list such as `('Q1', 'Q2')` beside any view that casts a text.

**Test.** `load_dates::with_the_day_first_no_part_of_a_sweeps_text_becomes_a_date`.

**Cost.** Under `DMY`, a quoted `'1.5.2'` in a list is refused beside such a cast too.
