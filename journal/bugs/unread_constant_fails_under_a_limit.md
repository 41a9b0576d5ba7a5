# A constant fails in the unread column of a subquery that limits or picks its rows

State: mended
Class: refused

Found by: a developer

**How it showed.** `SELECT n FROM (SELECT k AS n, 1 / 0 FROM t LIMIT 1) q` gets `22012`, and PostgreSQL answers. So it is under `DISTINCT ON`, and where the constant is in a scalar subquery.

**Cause.** We break ties by all of such a subquery's columns, so the plan reads the one that fails.

**Fix.** A column whose constant fails breaks no ties, in a sort or in a window (`PlanBuilder::with_values`). Then [the rule of the other subqueries](unneeded_aggregate_fails_on_a_constant.md) drops it.
One in a scalar subquery fails without a limit too, and is among [the small differences](small_differences_from_postgresql.md).

**Test.** `golden/constant_in_a_filtered_order.slt`.

**Cost.** A sorted query's columns that can fail are folded once more while it is bound.
