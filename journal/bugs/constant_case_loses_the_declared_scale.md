# `CREATE TABLE AS` gives a plain `numeric` for a `CASE` whose condition is a constant

State: open
Class: wrong

**How it showed.** After `CREATE TABLE u AS SELECT CASE WHEN true THEN fee END …` over a `numeric(6,2)`, a later `INSERT` of 1.2345 kept all its digits. PostgreSQL stores 1.23. The rows of the query itself are right.

**Cause.** PostgreSQL takes the column's type from the plan, in which the `CASE` has been folded away. We take it from the text (`Binder::declared_type`), where a `CASE` has a scale only if all its branches do.

**Fix.** None was built. The conditions' folded values are not at hand there. A cast gives the column its scale.

**Test.** `bugs/open/wrong/some_definitions_are_settled_at_another_time.py`.

**Cost.** None.
