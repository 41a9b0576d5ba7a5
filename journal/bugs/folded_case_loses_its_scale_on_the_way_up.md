# `CREATE TABLE AS` gives a plain `numeric` for a constant `CASE` under a `UNION` or in a scalar subquery

State: open
Class: wrong

**How it showed.** After `CREATE TABLE u AS SELECT (SELECT CASE WHEN true THEN fee END) …` over a `numeric(6,2)`, a later value of 1.2345 keeps all its digits. PostgreSQL stores 1.23. So it is under `UNION` or `INTERSECT`, in `VALUES`, in a subquery with `LIMIT` that is read whole, and where the constant is a subquery's column. The rows of the query itself are right.

**Cause.** PostgreSQL takes the column's type from the top of its plan. Whether a limit gets there depends on which nodes the planner leaves out: it does under `UNION` and not under `UNION ALL`, and from a subquery with `LIMIT` only if that is not joined.

**Fix.** The [fix for the `CASE` itself](constant_case_loses_the_declared_scale.md) was built and compared with PostgreSQL on 53 forms, and these are what it left. Nothing was built for them. A limit that is wrongly given would round what PostgreSQL keeps, so none is given on a doubt. A cast gives the column its scale.

**Test.** `bugs/open/wrong/folded_case_loses_its_scale_on_the_way_up.py`.

**Cost.** None.
