# `DROP COLUMN … CASCADE` gets 2BP01 if a function's body reads the column, and calls the function a view

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL drops the function.

**Cause.** `drop_broken_views` (crates/session/src/alter.rs) judges each dependant by binding `SELECT * FROM` its name, which fails for a function.

**Fix.** None yet.

**Test.** `bugs/open/refused/drop_column_cascade_is_refused_for_a_function.py`, which is expected to fail.
