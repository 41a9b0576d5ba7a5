# A `HAVING` on a computed key fails on a row that a subquery in `WHERE` drops

State: open
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** `SELECT 100 / seconds FROM calls WHERE id NOT IN (TABLE failed) GROUP BY 1 HAVING 100 / seconds > 1` gets `22012`, and PostgreSQL answers.

**Cause.** The condition moves below the grouping, and the key is then computed on the first rows that have its columns.

**Fix.** In part. For keys of `numeric`, float or interval, [a fix](condition_on_a_numeric_key_spares_no_row.md) that had brought it about now takes only stored keys. For any other, the anti join of a `NOT IN`
is placed before a condition that can fail (`optimize/order.rs`). Left is a row that `NOT IN` drops for a NULL, which a join to two counts does later.
To hold the condition back until then would let those that it guards overtake it, so that was not built.

**Test.** `golden/keys_with_several_spellings.slt`, `golden/computed_key_of_a_dropped_row.slt`, and for what is left `bugs/open/refused/having_on_a_numeric_key_fails_on_rows_that_where_drops.py`.

**Cost.** None.
