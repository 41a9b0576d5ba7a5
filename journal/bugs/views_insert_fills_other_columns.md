# A view's `INSERT` without a list filled other columns after a reload

State: mended
Class: wrong
Found by: [the model test](../histories.md), seed 2623

**How it showed.** A view asked `WHAT IF (INSERT INTO t VALUES (10, 20)) SELECT … FROM t`. After `t` was replaced by a table with another order of columns, the values changed places.

**Cause.** The query went on with the new table by its columns' names, and the `INSERT` by their places.

**Fix.** The `INSERT` is written out with the names that it filled. If the new table lacks one, that is `42703`.

**Test.** `crates/whatif/tests/golden/reloads_with_other_columns.slt`.

**Cost.** None.
