# A total showed NULL for a constant expression that contains a key

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT 1 + 1, (1 + 1) * 2 … GROUP BY ROLLUP (1)` gave NULL for both, and PostgreSQL gives 4 for the second.

**Cause.** Only a literal counted as a constant.

**Fix.** Under grouping sets, whatever reads no column does, unless it has to do with time or calls `concat` or `to_char`. PostgreSQL does not compute those when it plans, and a second reader found that the first fix had lost the `'all'` of `coalesce(to_char(now(), 'YYYY'), 'all')`. What remains is in `constant_date_in_a_rollup`.

**Test.** `dialect/groupings.sql`.

**Cost.** None.
