# `HAVING n > 0` did not spare `sum(x / n)` its error, if `n` was a plain `numeric`

State: mended
Class: refused
Found by: a developer

**How it showed.** `SELECT sum(id / n) FROM t GROUP BY n HAVING n > 0` got `22012`, and PostgreSQL answers. With a subquery it was the first of [the rare ones](rare_subqueries_fail_on_unneeded_rows.md).

**Cause.** Equal values of such a key have several spellings. The key is their canonical form, and what the group shows is an aggregate, which no condition passes.

**Fix.** A condition that only compares the value that is shown is made to read the key (`on_keys` in `algebra/src/optimize/conditions.rs`). Plans over terms stay as they were, and so do [keys that are computed](having_on_a_numeric_key_fails_on_rows_that_where_drops.md).

**Test.** `golden/keys_with_several_spellings.slt`.

**Cost.** `HAVING min(n) > 0` of the key `n` spares the error too, where PostgreSQL raises it.
