# A one-time test over no rows raises no error in a side of a join, or in a later branch under a limit

State: open
Class: wrong

**How it showed.** `SELECT 0 UNION ALL SELECT id FROM t WHERE id > 5 AND EXISTS (SELECT FROM d WHERE 10 / z > 1) ORDER BY 1 LIMIT 1` gives a row, and in PostgreSQL divides by zero. So does such a test in a subquery of `FROM` that is joined.
The rows are those that it would give without the error. Of 700 random statements with failing one-time tests, 31 end so (60 before), and no `enable_*` setting makes PostgreSQL answer those.

**Cause.** A test is made without regard to the rows only where its query is sure to be run (`branches` and `one_time_tests` in `algebra/src/gate.rs`). From reading, a capture whose tables are gone also gates all its subqueries
by their outer rows if it has more than one that can fail (`provenance/src/gates.rs`).

**Fix.** In part. Each branch of a set operation now has its own one-time tests, which mends the case that first showed it. Under a limit only the first has: our plan sorts the branches whether or not the query does, and so no longer
shows whether PostgreSQL would begin the second. In a side of a join it depends on whether PostgreSQL pulls the subquery up, and on the tests of the other side. That was not built, since to fail where it answers is the greater harm.

**Test.** `bugs/open/wrong/inner_one_time_test_raises_no_error.py`. What is mended is in `crates/whatif/tests/golden/subquery_tested_before_any_row.slt`.

**Cost.** None.
