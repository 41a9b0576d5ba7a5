# `generate_series` was refused in the select list of `DISTINCT ON`

State: mended
Class: refused
Found by: the fuzzer

**How it showed.** Seed 8421040 of `whatif-bench fuzz --wide`. `SELECT DISTINCT ON (id) generate_series(1, id) FROM t ORDER BY id` gets `0A000`, though docs/sql.md offers both. The hint says to call it in `FROM`.

**Cause.** `Binder::select` refuses it. PostgreSQL makes the series before it picks the rows if there is no `ORDER BY` or if a key reads the series, and otherwise after: that query keeps every row of each series.

**Fix.** The binder has both orders (`postpone_series` in `bind/series.rs`). Relaxed SQL spells out the ties of `DISTINCT ON` by adding keys to `ORDER BY`, which would move a series from after the pick to before it. So that one order is still refused in a query that `WHY NOT` relaxes.

**Test.** `golden/series_under_distinct_on.slt`.

**Cost.** None.
