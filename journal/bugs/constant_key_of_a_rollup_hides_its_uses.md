# A total showed NULL for a constant expression that contains a key

State: mended
Class: wrong

**How it showed.** `SELECT 1 + 1, (1 + 1) * 2 … GROUP BY ROLLUP (1)` gave NULL for both, and PostgreSQL gives 4 for the second.

**Cause.** Only a literal counted as a constant.

**Fix.** Under grouping sets, whatever reads no column does.

**Test.** `dialect/groupings.sql`.

**Cost.** None.
