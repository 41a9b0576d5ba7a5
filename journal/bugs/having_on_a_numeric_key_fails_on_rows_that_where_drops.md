# A `HAVING` on a computed key fails on a row that a subquery in `WHERE` drops

State: open
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** `SELECT 100 / seconds FROM calls WHERE id NOT IN (TABLE failed) GROUP BY 1 HAVING 100 / seconds > 1` gets `22012`, and PostgreSQL answers.

**Cause.** The condition moves below the grouping, and the key is then computed on the first rows that have its columns.

**Fix.** For keys of `numeric`, float or interval, where [a fix](condition_on_a_numeric_key_spares_no_row.md) had just brought it about: that now takes only stored keys. With an integer key version 0.4 fails too, and nothing was tried.

**Test.** `golden/keys_with_several_spellings.slt`, and for what is left `bugs/open/refused/having_on_a_numeric_key_fails_on_rows_that_where_drops.py`.

**Cost.** None.
