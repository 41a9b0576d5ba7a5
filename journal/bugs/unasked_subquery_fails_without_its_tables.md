# Once a capture's tables are dropped, a subquery that no row asks for raises its error under a scenario

State: open
Class: wrong

**How it showed.** A scenario deleted every outer row and set a subquery's divisor to 0. It got `22012`, where PostgreSQL
gives no rows.

**Cause.** Terms are computed without gates, so the second try of `subquery_that_no_row_asks_for_fails` is a rerun, which
needs the tables.

**Fix.** None yet. It needs gates in the terms.

**Test.** `bugs/open/wrong/unasked_subquery_fails_without_its_tables.py`.

**Cost.** None.
