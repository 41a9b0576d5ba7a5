# A scenario's `*` had the captured order of columns

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** A lake moved a column. `INSERT INTO bills SELECT * FROM pending`, as a scenario on an older capture, added the minutes to the fees. A dropped column or a reload did the same.

**Cause.** Only an `INSERT`'s target was held to today's places. A table that was read had the captured order, and under a `*` or `NATURAL` the captured names.

**Fix.** The binder lists such a table's columns in today's order (`Renamed::listed`), and with today's names. A new column that stands before a captured one has no values
in the pinned version, so that gets `42702`.

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** A sweep with such a statement asks its points one by one, as after a rename.
