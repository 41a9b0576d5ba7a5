# `CREATE TABLE AS` gave another scale than PostgreSQL to a constant `CASE` in some subqueries

State: mended
Class: wrong
Found by: not recorded

**How it showed.** After `CREATE TABLE u AS WITH w AS (SELECT CASE WHEN true THEN fee END FROM t LIMIT 1) TABLE w` over a `numeric(6,2)`, a later 1.2345 kept its digits. PostgreSQL stores 1.23.
Two earlier fixes left 64 of 1,912 generated forms wrong, and made three wrong that had been right: a `WITH` query with `LIMIT ALL`, a list with a column cast to `text`, and a subquery's `1 IN (1, k)` with an outer `k`. That last one rounded what PostgreSQL keeps.

**Cause.** PostgreSQL takes the column's type from the top of its plan. Whether a limit gets there depends on which nodes the planner leaves out. No `CASE` is needed: a `UNION ALL` of which it leaves one branch has that branch's limit.

**Fix.** PostgreSQL is followed in the top select list only. A column whose limit could depend on more gets `0A000`, and a hint to cast (`bind/folded_case.rs`). That covers the three. [The numbers](../where-we-stop-following-postgresql.md#the-limits-of-a-new-tables-columns-refused-below-the-top).

**Test.** `golden/declared_types_of_a_new_table.slt`.

**Cost.** Forms that were right are refused too, such as a constant `CASE` in a view.
