# After `ADD COLUMN`, a scenario's `*` left the new column out

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** `INSERT INTO bills SELECT *, 7 FROM pending` put the 7 into the wrong column. The new column's name, read through a `*`, meant the outer row's.

**Cause.** Columns that were only added at the end counted as no change.

**Fix.** [Every scan shows today's columns](../columns-of-today.md), and the bound plan tells which are needed.

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** Such a statement gets `42703`, since the capture has no values for the column.
