# SEEK and SWEEP went by whole numbers if the input went into an INSERT or into a table that was asked directly

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `SEEK` gave `nearest 1` where 1.25 was exact.

**Cause.** Only `UPDATE` and `SET` on the tables of captures were searched for the column that is given the input.

**Fix.** `INSERT` and all other tables are too.

**Test.** `crates/whatif/tests/golden/each_point_is_its_own_question.slt`.

**Cost.** None.
