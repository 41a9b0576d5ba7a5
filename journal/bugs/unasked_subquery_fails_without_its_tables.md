# Once a capture's tables were dropped, a subquery that no row asked for raised its error under a scenario

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A scenario deleted every outer row and set a subquery's divisor to 0. It got `22012`, where PostgreSQL
gives no rows.

**Cause.** Terms are computed without gates, so the second try of `subquery_that_no_row_asks_for_fails` is a rerun, which
needs the tables.

**Fix.** Where a rerun is not possible, the residual gets gates (`provenance/src/gates.rs`). `WHY NOT` had no second try at
all, so it raised such an error even with the tables there, and took a relaxed query that ran for one that failed. It now has the same gates.

**Test.** `crates/whatif/tests/golden/unasked_subquery_after_a_drop.slt`.

**Cost.** A scenario or a relaxed query that truly fails, in a capture with a subquery that can, runs twice.
