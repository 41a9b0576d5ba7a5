# Under grouping sets, a key that has a subquery was found where PostgreSQL computes it anew

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT k IN (SELECT 1), k … GROUP BY ROLLUP (1, 2) HAVING (k IN (SELECT 1)) IS NOT NULL` kept the subtotals, which PostgreSQL drops. So it was in a wider output column, and in a window function's argument.

**Cause.** PostgreSQL 15 plans each mention of a subquery apart, so it finds such a key only where that is all of an output column or of a sort key. We found it everywhere.

**Fix.** Elsewhere it is computed from its columns, if those are keys too (`group` in `bind/group.rs`).

**Test.** `dialect/groupings.sql`.

**Cost.** The subquery is then computed twice. A stored capture of this shape binds to another plan, so it is rerun until it is refreshed.
