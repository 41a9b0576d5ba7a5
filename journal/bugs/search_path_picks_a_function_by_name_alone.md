# With two schemas in the path, `fee(1)` calls `a.fee(numeric)`, though `b.fee(integer)` fits exactly

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `SearchPath::qualify` (crates/tables/src/schemas.rs) settles a call's schema by its name alone. PostgreSQL compares the candidates of all schemas.

**Fix.** [A call means one function](../a-call-means-one-function.md). The path gives a bare call all its schemas that have the name, and the binder chooses. `DROP FUNCTION` and `GRANT` look through them too.

**Test.** `overloads.rs` (`random_overloads_are_chosen_kept_and_dropped_as_in_postgresql`).

**Cost.** None where only one schema has the name.
