# A window keyed by a column of the outer query aborted every node

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** `PARTITION BY o.shop` in a correlated subquery.

**Cause.** A window's keys are no expressions, so decorrelation did not see them.

**Fix.** A column that the window's input lacks is computed first. And `Plan::check` now fails with `XX000` any plan that reads a missing column, before it is optimised and before its stages run.

**Test.** `dialect/subqueries.sql`, and `a_plan_that_reads_a_missing_column_fails_before_it_runs`.

**Cost.** Two more walks over each plan.
