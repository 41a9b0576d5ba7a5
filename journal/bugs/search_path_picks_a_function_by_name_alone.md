# With two schemas in the path, `fee(1)` calls `a.fee(numeric)`, though `b.fee(integer)` fits exactly

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `SearchPath::qualify` (crates/tables/src/schemas.rs) settles a call's schema by its name alone. PostgreSQL compares the candidates of all schemas.

**Fix.** None yet.

**Test.** `bugs/open/wrong/search_path_picks_a_function_by_name_alone.py`, which is expected to fail.
