# A subquery failed though a one-time test that is written after it is false

State: mended
Class: refused
Found by: not recorded

**How it showed.** `WHERE id < (SELECT sum(10 / z) FROM d) AND NOT EXISTS (SELECT FROM d WHERE z = 0)` divided by zero. PostgreSQL makes the second test before it reads any row, and gives none.

**Cause.** Subqueries are joined in the order written, and a gate knows only what lies below it.

**Fix.** The second try moves a one-time test below the subqueries that rows ask for (`algebra/src/one_time.rs`). It passes no union, limit, grouping or join of tables: see `rare_subqueries_fail_on_unneeded_rows`.

**Test.** `crates/whatif/tests/golden/subquery_tested_before_any_row.slt`.

**Cost.** None.
