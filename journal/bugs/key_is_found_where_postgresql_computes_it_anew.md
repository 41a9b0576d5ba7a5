# Under grouping sets, a subquery or a NOT took a key's value, where PostgreSQL reads its columns

State: mended
Class: wrong
Found by: not recorded

**How it showed.** Under `GROUP BY ROLLUP (k + 1, k)`, `(SELECT a.k + 1)` had a value in the subtotals, and is NULL in PostgreSQL. Under `ROLLUP (s, s LIKE 'o%')`, `s NOT LIKE 'o%'` was NULL there, and has a value in PostgreSQL.

**Cause.** Every part of an expression that equals a key was taken for it. PostgreSQL hands only columns to a subquery, and makes another operator of a `NOT` and what it denies.

**Fix.** In those two places a key is computed from its columns, if they are keys too (`OverGroups` in `bind/over_groups.rs`).

**Test.** `dialect/groupings.sql`.

**Cost.** None.
