# A constant fails in the unread column of a subquery that limits or picks its rows

State: open
Class: refused

Found by: a developer

**How it showed.** `SELECT n FROM (SELECT k AS n, 1 / 0 FROM t LIMIT 1) q` gets `22012`, and PostgreSQL answers. So it is under `DISTINCT ON`, and where the constant is in a scalar subquery.

**Cause.** We break ties by all of such a subquery's columns, so the plan reads the one that fails.

**Fix.** [That of the other subqueries](unneeded_aggregate_fails_on_a_constant.md) leaves a column that is a key of a sort, since it cannot tell a written key from one that breaks ties. Nothing else was tried. Leave out the column.

**Test.** `bugs/open/refused/unread_constant_fails_under_a_limit.py`.

**Cost.** None.
