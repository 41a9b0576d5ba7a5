# current_schema() names a schema without USAGE, which the search path now passes over

State: open
Class: wrong
Found by: a tester of the fixes of binding (a model)

**How it showed.** So it is not the schema in which names are found and made. Control: she has USAGE.

**Cause.** 20333eeb filters only `SearchPath::usable` (crates/tables/src/schemas.rs). The two functions still give the whole list, as they did before.

**Fix.** None yet.

**Test.** `bugs/open/wrong/current_schema_names_a_schema_that_the_path_passes_over.py`, which is expected to fail.
