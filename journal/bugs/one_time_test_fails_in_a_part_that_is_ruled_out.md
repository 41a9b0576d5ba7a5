# A one-time test failed in a branch or a side of a join that PostgreSQL rules out while it plans

State: mended
Class: refused
Found by: not recorded

**How it showed.** `SELECT 0 UNION SELECT id FROM t JOIN u USING (id) WHERE id = 9 AND (SELECT sum(10 / z) FROM d) > 1 AND NOT (id <> 4) ORDER BY 1 LIMIT 2` got `22012`. PostgreSQL answers, as version 0.2.2 did.
So it was for `NOT (id > 1 OR NULL)` in a branch of `EXCEPT`, and for `NOT (id <> 6 OR id <> 7)` in a side of a join.

**Cause.** The partial fix of `inner_one_time_test_raises_no_error` took those parts for sure to be run. It looked for contradictions only in joins, and not under a denied `OR`.

**Fix.** That fix is not applied where constants might rule a part out: beside two comparisons with constants by `=` or `<>`, a boolean NULL, or a condition on a constant column (`may_be_seen_empty` in `algebra/src/one_time.rs`).

**Test.** `crates/whatif/tests/golden/subquery_tested_before_any_row.slt`.

**Cost.** Where PostgreSQL does make the test beside such conditions, it raises its error here only if some row asks for it, as in version 0.2.2.

**Later.** The code that raised such errors [was deleted](../where-we-stop-following-postgresql.md).
