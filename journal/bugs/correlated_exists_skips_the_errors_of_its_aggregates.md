# A correlated EXISTS gives rows where PostgreSQL divides by zero in its aggregate

State: open
Class: wrong
Found by: a tester of the fixes of orders and side checks (a model)

**How it showed.** Not new. Control: the same subquery without the outer column.

**Cause.** not traced. The unread sum gets no side check once the subquery is unnested.

**Fix.** None yet.

**Test.** `bugs/open/wrong/correlated_exists_skips_the_errors_of_its_aggregates.py`, which is expected to fail.
