# `generate_series` is refused in the select list of `DISTINCT ON`

State: open
Class: refused
Found by: the fuzzer

**How it showed.** Seed 8421040 of `whatif-bench fuzz --wide`. `SELECT DISTINCT ON (id) generate_series(1, id) FROM t ORDER BY id` gets `0A000`, though docs/sql.md offers both. The hint says to call it in `FROM`.

**Cause.** `Binder::select` refuses it. PostgreSQL makes the series before it picks the rows if there is no `ORDER BY` or if a key reads the series, and otherwise after: that query keeps every row of each series.

**Fix.** None was built. The binder would need both orders. And relaxed SQL spells out the ties of `DISTINCT ON` by adding keys to `ORDER BY`, which would move the series from one side of the pick to the other, so that an explanation would fail on rerun.

**Test.** `bugs/open/refused/series_under_distinct_on_is_refused.py`.

**Cost.** None.
