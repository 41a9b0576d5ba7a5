# Under ROLLUP, an expression over a key that is a constant date differed in the totals

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT DATE '2026-01-01' + 1 IS NULL … GROUP BY ROLLUP (DATE '2026-01-01' + 1)` was true in the total, and false in PostgreSQL. With `current_date` alone as the key it was the reverse.

**Cause.** PostgreSQL sets a key to NULL inside an expression unless it has made a constant of it, which it does for immutable functions only. We took all that has to do with time for stable, and bound `now()` as a literal.

**Fix.** `bind/stable.rs` lists the calls that are stable. Beside grouping sets, `now()` and the stable casts of literals stay calls until the keys have been found.

**Test.** `dialect/groupings.sql`.

**Cost.** None.
