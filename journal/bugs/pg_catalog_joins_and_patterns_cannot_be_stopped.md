# A query on `pg_catalog` with many joins or windows, or with a long pattern, outlasted its timeout

State: mended
Class: crash
Found by: not recorded

**How it showed.** With a timeout of 0.4 s, 100 joins of `pg_type` took 3.7 s. 200 joins, 500 windows, and `LIKE` with 2,000 `_` over
texts of 20 KB were still computing after 7 s.

**Cause.** DataFusion's planner has no checkpoint, and its time grows with the cube of the plan's height, which nothing bounded. Its
`LIKE` and `~` are operators and not functions, so no guard wrapped them, and they take a whole batch at once.

**Fix.** A plan may have 48 joins, windows and subqueries on top of each other, and a `SELECT` that is plainly over that is not planned at all.
`LIKE`, `ILIKE`, `~` and `regexp_like` are
`exact`'s (`pg_catalog/patterns.rs`).

**Test.** `the_catalogs_engine_is_given_only_what_it_computes_rightly_and_within_bounds` and `a_timeout_stops_a_pattern_on_the_catalog`.

**Cost.** A higher plan gets `53200`. A pattern with an embedded option such as `(?i)` gets `0A000`, as it does on tables.
