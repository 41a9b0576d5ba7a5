# `CREATE TABLE AS` gives a plain `numeric` for a constant `CASE` under a `UNION` or in a scalar subquery

State: open
Class: wrong
Found by: not recorded

**How it showed.** After `CREATE TABLE u AS SELECT (SELECT CASE WHEN true THEN fee END) …` over a `numeric(6,2)`, a later value of 1.2345 keeps all its digits. PostgreSQL stores 1.23. So it is under `UNION` or `INTERSECT`, in `VALUES`, in a subquery with `LIMIT` that is read whole, and where the constant is a subquery's column. So it is, too, for the merged column of a `FULL JOIN`, under `nullif`, and in a `CASE` that has a row, an `ANY` or an `ALL`. The rows of the query itself are right.

**Cause.** PostgreSQL takes the column's type from the top of its plan. Whether a limit gets there depends on which nodes the planner leaves out: it does under `UNION` and not under `UNION ALL`, and from a subquery with `LIMIT` only if that is not joined.

**Fix.** The [fix for the `CASE` itself](constant_case_loses_the_declared_scale.md) was built and compared with PostgreSQL on 53 forms, of which it left six. A second reader's 114 forms showed two more, and four in which it [gave a limit wrongly](folded_case_rounds_what_postgresql_keeps.md). It was then narrowed, which left out `nullif`, rows and arrays.
No fix for what is left was built or tried, and none is shown to be impossible. A limit that is wrongly given rounds what PostgreSQL keeps, so none is given on a doubt. A cast gives the column its scale.

**Test.** `bugs/open/wrong/folded_case_loses_its_scale_on_the_way_up.py`.

**Cost.** None.
