# `CREATE TABLE AS` gave a plain `numeric` for a `CASE` whose condition is a constant

State: mended
Class: wrong
Found by: not recorded

**How it showed.** After `CREATE TABLE u AS SELECT CASE WHEN true THEN fee END …` over a `numeric(6,2)`, a later `INSERT` of 1.2345 kept all its digits. PostgreSQL stores 1.23. A `varchar(3)` lost its limit likewise. The rows of the query itself were right.

**Cause.** PostgreSQL takes the column's type from the plan, in which the `CASE` has been folded away. We took it from the text (`Binder::declared_type`), where a `CASE` has a scale only if all its branches do.

**Fix.** While a new table's query is bound, the binder notes which branches of each `CASE` are left (`bind/folded_case.rs`). One that reads the clock keeps them all. What a column gains by that is handed up through the subqueries, views and `WITH` queries that PostgreSQL pulls up. [Other ways up](folded_case_loses_its_scale_on_the_way_up.md) came later.

**Test.** `golden/declared_types_of_a_new_table.slt`.

**Cost.** None.
