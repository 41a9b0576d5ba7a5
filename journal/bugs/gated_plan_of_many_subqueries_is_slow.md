# A query with very many subqueries that can fail runs for a long time on a few rows

State: open
Class: slow

**How it showed.** `whatif-bench fuzz`, seed 8210326. A plain query over 39 rows had not ended after 40 s on a busy machine. Version 0.2 failed at once, with `22012`. `statement_timeout` stops it.

**Cause.** Its profile is that of `gates_of_nested_subqueries_multiply`, nearly all of it walks over plans. There they came from `step::scans`, called between the stages of a plan with gates.

**Fix.** None yet. The bound of 4,000 operators for each subquery mends the other cases, and not this one. A bound for the whole plan has not been tried, nor fewer walks between stages.

**Test.** `bugs/open/slow/gated_plan_of_many_subqueries_is_slow.py`.

**Cost.** None.
