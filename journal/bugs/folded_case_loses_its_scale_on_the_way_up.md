# `CREATE TABLE AS` gives a plain `numeric` for a constant `CASE` in some subqueries

State: open
Class: wrong
Found by: not recorded

**How it showed.** After `CREATE TABLE u AS SELECT (SELECT CASE WHEN true THEN fee END) …` over a `numeric(6,2)`, a later value of 1.2345 kept all its digits. PostgreSQL stores 1.23. That is mended, as are most such forms. The rows of the query itself are right.

What is left: a grouped or `DISTINCT` subquery that the outer query filters; a `WITH` query, a set operation or a subquery with a window that is read whole; a `UNION ALL` of which one branch is known to be empty; the merged column of an inner join; a constant that is a subquery's column; and a condition with `IN` of rows. Two more had their scale before the second fix, and lost it with the limits that were wrongly given: an `IN` list with a call such as `abs(2)`, and `coalesce(NULL, fee)` in a grouped or limited subquery that is joined or in a `WITH`. So did a list with a column that is cast to `text`, and a `WITH` query with `LIMIT ALL`.

One form has a scale that it should not, since the second fix, and so rounds later values: a subquery's constant `CASE` whose condition is like `1 IN (1, k)`, with a column `k` of the outer query. Its cause is not traced. A list that compares dates with a `timestamptz` did the same, and is mended (`golden/declared_types_of_a_new_table.slt`).

**Cause.** PostgreSQL takes the column's type from the top of its plan. Whether a limit gets there depends on which nodes the planner leaves out: it does under `UNION` and not under `UNION ALL`, and from a subquery with `LIMIT` only if that is not joined.

**Fix.** The [fix for the `CASE` itself](constant_case_loses_the_declared_scale.md) followed only subqueries that are pulled up. Each output column now carries what it has gained (`Gains` in `bind/folded_case.rs`), through a scalar subquery, `UNION`, `INTERSECT` and `EXCEPT`, a single row of `VALUES`, `nullif`, a `FULL JOIN`, and a subquery that is shown whole.

That was compared with PostgreSQL on 1,912 generated forms, of which 469 had differed and 64 still do, each by a missing limit. The comparison also found limits that were wrongly given, and are no longer: out of a subquery that has a `WITH`, for `coalesce(NULL, fee)` under `UNION ALL` or a `LIMIT`, and for an `IN` list with a member that is no constant.

Several of the rest hang on the plan that PostgreSQL chooses: whether it moves a condition into the subquery, needs a sort, or proves a branch empty. No rule was built for the others. A limit that is wrongly given rounds what PostgreSQL keeps, so none is given on a doubt. A cast gives the column its scale.

**Test.** `golden/declared_types_of_a_new_table.slt` for what is mended, and `bugs/open/wrong/folded_case_loses_its_scale_on_the_way_up.py` for what is left.

**Cost.** None.
