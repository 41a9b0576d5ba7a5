# A few rare uses of parentheses are syntax errors

State: mended
Class: refused
Found by: not recorded

**How it showed.** `GROUP BY ROLLUP ((id + 1) * 2)`, `FROM ONLY (t)` and `INSERT INTO t (VALUES (DEFAULT))` get `42601`.

**Cause.** The general parser takes a key that starts with a parenthesis for a list, and knows neither of the others.

**Fix.** `parse/regroup.rs` puts such a key in parentheses as a whole, under `CUBE` and `GROUPING SETS` too, and takes away those after `ONLY`.
Rows in parentheses that have a `DEFAULT` are read as they are without them.

**Test.** `golden/rare_parentheses.slt`, `dialect/groupings.sql` and `dialect/relations.sql`.

**Cost.** None.
