# A one-time test over no rows raises no error in a branch of a UNION, or after another once the tables are dropped

State: open
Class: wrong

**How it showed.** `SELECT id FROM t WHERE id > 5 AND EXISTS (SELECT FROM d WHERE 10 / z > 1) UNION ALL SELECT 0` gives a row, and in PostgreSQL divides by zero. The rows are those that it would give without the error.
Of 1,500 random conjunctions of failing subqueries over empty or tiny tables, 292 still end otherwise than in PostgreSQL (391 before). We answer where it fails in some 245, among them those that test a subquery's column from an
outer query, and fail where it answers in some 40. They have not been sorted into those that depend on its plan and those that do not.

**Cause.** The fix of `one_time_test_raises_no_error` follows only the operators that are sure to run their input, and leaves out `HAVING`. From reading, a capture whose tables are gone also gates all its subqueries
by their outer rows if it has more than one that can fail (`provenance/src/gates.rs`), since a residual no longer shows which conjunct each came from.

**Fix.** None yet. That fix was not carried further: whether PostgreSQL runs a branch or a side of a join depends on a limit above it or on the other side, and to fail where it answers is the greater harm.

**Test.** `bugs/open/wrong/inner_one_time_test_raises_no_error.py`.

**Cost.** None.
