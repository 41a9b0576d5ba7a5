# An explanation did not hold in PostgreSQL where a window with PARTITION BY read a subquery sorted by a column that it does not give

State: mended
Class: wrong
Found by: not recorded

**How it showed.** We explained a row with `n = 8`, and PostgreSQL numbered it 13.

**Cause.** We number each partition in the subquery's order. That key has no name in the window's `SELECT`, and
PostgreSQL's sort by the partition does not keep the order of ties.

**Fix.** Relaxed SQL numbers the subquery's rows with `row_number() OVER ()`, and sorts by that. Each `*` is written
out, to leave the number out. It is not done where the sorted subquery is in parentheses with a join or on the right of
a `RIGHT JOIN`, or where a `*` has two columns of one name.

**Test.** `no_tie_is_left_open` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** None.
