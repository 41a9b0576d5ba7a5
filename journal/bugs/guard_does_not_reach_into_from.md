# CASE does not keep a row from a subquery that a subquery in FROM computes

State: open
Class: wrong

**How it showed.** `SELECT CASE WHEN z <> 0 THEN q END FROM (SELECT z, (SELECT … WHERE id = 30 / z) AS q FROM c) s` divides by zero. PostgreSQL pulls the inner select list up, and answers.

**Cause.** The inner query has joined its subquery before the guard is seen, and `build/pull_up.rs` moves only expressions.

**Fix.** None yet. Guards and gates were extended to the left side of `IN` and to empty outer rows, which does not reach this. It needs a pulled-up query to leave its subqueries pending until the outer one reads them.

**Test.** `bugs/open/wrong/guard_does_not_reach_into_from.py`.

**Cost.** None.
