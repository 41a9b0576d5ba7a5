# After ALTER TABLE, a CHECK admits rows that PostgreSQL's refuses: one of the whole row misses a new column, and a retyped one loses its casts

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.**

**Fix.** None yet.

**Test.** `bugs/open/wrong/check_is_not_kept_as_postgresql_keeps_it.py`, which is expected to fail.
