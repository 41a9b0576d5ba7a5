# `DROP COLUMN … CASCADE` gets 2BP01 if a function's body reads the column, and calls the function a view

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL drops the function.

**Cause.** `drop_broken_views` (crates/session/src/alter.rs) judges each dependant by binding `SELECT * FROM` its name, which fails for a function.

**Fix.** A function is judged by binding a call of just that overload, with arguments that are no constants. It is dropped if that needs the column.

**Test.** `overloads.rs` (`a_functions_defaults_and_columns_are_kept_as_in_postgresql`).

**Cost.** None.
