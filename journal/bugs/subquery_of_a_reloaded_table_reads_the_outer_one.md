# A subquery's column that only a reloaded table has was read from the table around it

State: mended
Class: wrong
Found by: [the model test](../histories.md), seed 108439

**How it showed.** A captured `t` was dropped and made anew with a column `a`. Asked of the capture, `UPDATE u … WHERE c IN (SELECT a FROM t)` read `u.a`.

**Cause.** The check that such a name is the table's both today and in the capture was skipped for a dropped table.

**Fix.** It compares with the table that has the name now, and gives `42702`.

**Test.** `crates/whatif/tests/golden/reloads_with_other_columns.slt`.

**Cost.** None.
