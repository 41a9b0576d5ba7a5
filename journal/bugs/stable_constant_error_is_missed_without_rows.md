# The error of a stable constant was missed where PostgreSQL computes it without a row

State: mended
Class: wrong
Found by: not recorded

**How it showed.** With `1 / (extract(year FROM now()) * 0)` for `#`, `WHERE (n > #) IS TRUE` gave no rows on an empty table, where PostgreSQL and version 0.2.2 give `22012`.
So did a condition that reaches `#` through two subqueries or a `UNION ALL`, a frame's offset, the bound of a series, and the fraction of a percentile.

**Cause.** The fix of `stable_constant_fails_without_rows` put off the error until there is a row, but for one side of a plain test and for `LIMIT`.

**Fix.** Those places fail at once again (`estimate` in `exact/src/simplify.rs`, `estimate_constants` in `build/pull_up.rs`, and `computed_without_rows` in `build/mod.rs`).

**Test.** `golden/stable_constants_fail_only_for_a_row.slt`.

**Cost.** A few more queries fail without a row where PostgreSQL answers, as they did in 0.2.2: 5 of 900 that were aimed at this.
