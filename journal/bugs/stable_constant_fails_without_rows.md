# A stable expression without columns failed though there was no row

State: mended
Class: refused
Found by: the fuzzer

**How it showed.** Seed 8200227 of `whatif-bench fuzz`. `UPDATE t SET n = 1e9 * extract(hour FROM TIMESTAMPTZ '…')` got `22003` on an empty table, and `SELECT 1 / (extract(year FROM now()) * 0) FROM t` got `22012`.
PostgreSQL answers both, and fails as we did once there is a row.

**Cause.** PostgreSQL's planner does not fold what depends on the clock or the time zone, and we folded most of it.

**Fix.** An expression is folded as before, so stored plans are the same. Only if that fails is it folded again with its stable calls left in place (`exact/src/simplify.rs`).
One side of a test in a condition still fails at once, as does a `LIMIT`, since PostgreSQL computes those for its estimates. The rest was mended as `current_date_fails_without_rows`.

**Test.** `crates/whatif/tests/golden/stable_constants_fail_only_for_a_row.slt`.

**Cost.** An expression that has a stable call is copied before it is folded.
