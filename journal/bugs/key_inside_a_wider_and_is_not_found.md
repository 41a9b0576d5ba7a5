# Under several grouping sets, a key that is an `AND` got `42803` inside a wider one

State: mended
Class: refused
Found by: not recorded

**How it showed.** `SELECT k > 1 AND (b AND e) … GROUP BY ROLLUP (b AND e, k)` got `42803`, where PostgreSQL answers. So did `HAVING b AND e`.

**Cause.** Operands are put together into a key only where there is one grouping set. With several, PostgreSQL accepts the key but then reads its columns from any row of the group, so its subtotals depend on the order of the rows.

**Fix.** It is refused by name, with `0A000` and a hint (`bind/over_groups.rs`). `docs/sql.md` says so.

**Test.** `golden/texts_that_are_easily_misread.slt`.

**Cost.** Such a query is still not answered.
