# A subquery that PostgreSQL runs before it reads any row raised no error if there were none

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `WHERE id > 5 AND EXISTS (SELECT FROM d WHERE 10 / z > 1)` gave no rows, and in PostgreSQL divides by zero. Version 0.2 did too.

**Cause.** Every subquery got a gate, which closes if there is no outer row. But PostgreSQL makes a conjunct that reads no column a one-time filter above its scans, whatever its plan.

**Fix.** The gate of such a subquery closes only if an earlier one-time test fails (`algebra/src/gate.rs`). That holds for the outermost query that has such tests, if it is sure to be run and has not grouped its rows.
The rest is `inner_one_time_test_raises_no_error`.

**Test.** `crates/whatif/tests/golden/subquery_tested_before_any_row.slt`.

**Cost.** None.

**Later.** The code that raised such errors [was deleted](../where-we-stop-following-postgresql.md).
