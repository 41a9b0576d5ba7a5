# A named scenario gave the baseline after a swap of columns in a reloaded table

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** After `RENAME price TO old_price; RENAME next_price TO price` it gave 10 for 20, if the table was younger than the scenario. A swap in a table that it only reads changed its answer too.

**Cause.** [The check](swapped_table_gives_the_baseline.md) knew only the tables that the scenario changed when it was made.

**Fix.** A scenario notes the version of every table that has renamed columns. The name gets `42702` unless it has seen the rename.

**Test.** `crates/whatif/tests/golden/names_that_several_tables_had.slt`.

**Cost.** 16 bytes or so in a scenario's entry for each such table. [A view's own statements](views_question_misses_a_reload.md) have a check of their own.
