# A one-time test over no rows raises no error in some subqueries of `FROM`

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT 0 UNION ALL SELECT id FROM t WHERE id > 5 AND EXISTS (SELECT FROM d WHERE 10 / z > 1) ORDER BY 1 LIMIT 1` gave a row, and in PostgreSQL divides by zero. So did such a test in a subquery of `FROM` that is joined.
It still does if that subquery is grouped, sorted or limited, is the padded side of an outer join, or is joined to another with a test. The rows are those that it would give without the error.

**Cause.** A test is made without regard to the rows only where its query is sure to be run (`branches` and `one_time_tests` in `algebra/src/gate.rs`). From reading, a capture whose tables are gone also gates all its subqueries
by their outer rows if it has more than one that can fail (`provenance/src/gates.rs`).

**Before 0.6.** In part. Each branch of a set operation has its own one-time tests, also in `EXCEPT` and `INTERSECT`, and under a limit if the rows are sorted or grouped first. So has a side of a join that PostgreSQL pulls up, if no other side has any
and no constants can contradict each other (`algebra/src/one_time.rs`).

Of 6,000 random statements, nested and with failing one-time tests, version 0.2.2 missed the error in 766 that fail in each of eleven plans of PostgreSQL's (by `enable_*`). Now 708 do. Two newly fail where PostgreSQL's usual plan answers. One of them fails in other plans.
The other has a branch with `q = 9 AND NOT (q <> 4)` beside the test. That is mended by `one_time_test_fails_in_a_part_that_is_ruled_out`, which gives up part of the gain.
With it, 5,000 other statements miss 625 errors where version 0.2.2 misses 645, and none newly fails.

What is left depends on which side of a join PostgreSQL begins, and on whether the other has rows. That was not built, since to fail where it answers is the greater harm.

**Reopened.** [The promise was narrowed](../where-we-stop-following-postgresql.md) to allow it in 0.4, and the partial fix above was deleted, so its forms miss their errors again. That mended nothing, and the promise is as before.

**Fix.** In the second try, a [side check](../side-checks.md) makes each test that PostgreSQL is sure to come to, after those that it makes first. [Further forms](correlated_materialized_query_skips_an_error.md) have a page of their own.

**Test.** `golden/side_checks.slt`, `golden/subquery_tested_before_any_row.slt`.

**Cost.** None until a statement has failed once.
