# A subquery was run though an earlier one-time test had failed

State: mended
Class: refused
Found by: a second reader of a fix

**How it showed.** `WHERE (SELECT min(z) FROM d) > (SELECT count(*) FROM t) AND (SELECT sum(10 / z) FROM d) > 1` divided by zero, where PostgreSQL and 0.2.1 give no rows. So did a guard with `OR`, `CASE` or `IS TRUE`
around its subquery, a guard in a subquery of `FROM` or in `ON`, and a left join of no rows to a total. A second reader found it in the fix of `one_time_test_raises_no_error`.

**Cause.** Only a conjunct with one subquery, in the same `WHERE`, was known for a one-time test. Any other was passed over, so the test after it counted as the first and got no gate.

**Fix.** A test that may come after one of another form is gated by the outer rows, as any subquery is (`may_be_tested_once` in `algebra/src/gate.rs`). A left join is no one-time test.

**Test.** `crates/whatif/tests/golden/subquery_tested_before_any_row.slt`.

**Cost.** Over no rows such a test raises no error, as in 0.2.1. That is part of `inner_one_time_test_raises_no_error`.
