# `relaxed_sql` showed `"as stored"(…)`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes, as a lead

**How it showed.** For a capture over a view whose table had lost a column that the view does not read. PostgreSQL cannot run that.

**Cause.** The query is printed from the written-out text, which has [the record](../columns-as-stored.md).

**Fix.** The record is printed as a plain subquery, with NULL for the lost column, if that binds.

**Test.** `golden/relaxed_sql_after_a_lost_column.slt`.

**Cost.** None.
