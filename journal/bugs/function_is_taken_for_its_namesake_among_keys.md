# Under grouping sets, a function was taken for its namesake or its operator

State: mended
Class: wrong
Found by: not recorded

**How it showed.** Under `GROUP BY ROLLUP (k, k % 2)`, `mod(k, 2)` was NULL in the subtotals, where PostgreSQL computes it from `k`. So it was with `substr` and `substring`, `now()` and `current_timestamp`,
`CASE k WHEN 1` beside the key `k = 1`, and `x AND k BETWEEN 1 AND 2` beside the key `k BETWEEN 1 AND 2`. With `k + 0.5` beside the key `k::numeric` it was the reverse.

**Cause.** Keys are found among bound expressions, in which spellings that compute the same were one.

**Fix.** Under grouping sets a second spelling carries a mark until the keys have been found (`bind/spelling.rs`). An `AND` just inside an `AND` is no key, and nor is an `OR` inside an `OR`.
An integer beside a numeric gets `0A000` if its cast to `numeric` is a key. What is left is `key_in_another_spelling`.

**Test.** `dialect/groupings.sql` and `golden/texts_that_are_easily_misread.slt`.

**Cost.** That refusal. `SELECT mod(k, 2) … GROUP BY ROLLUP (k % 2)` now gets `42803`, as in PostgreSQL.
