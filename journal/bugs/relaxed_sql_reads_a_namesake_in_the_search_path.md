# `relaxed_sql` read a namesake that came earlier in the search path

State: mended
Class: wrong
Found by: a tester (a model) of the core

**How it showed.** With a temporary `calls`, or one in the asker's schema, the query ran and lacked the row.

**Cause.** A table of `public` is stored by its bare name, and was printed so.

**Fix.** It gets its schema if the session has another in its path, or a temporary table.

**Test.** `golden/relaxed_sql_after_a_lost_column.slt`.

**Cost.** None.
