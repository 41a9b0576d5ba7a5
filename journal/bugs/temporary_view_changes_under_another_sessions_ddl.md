# Another session retypes a column under a temporary view, whose `a / b` then gives 0.5 for 0

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** a temporary view is not in the catalog, so `Transaction::views_over` (crates/tables/src/views.rs) and `dependents` (crates/session/src/drop.rs) miss
it in other sessions. Its bindings have no types, and `functions_as_stored` (crates/tables/src/functions.rs) takes any overload once its own is gone.

**Fix.** A temporary view records its columns' types. One that has been retyped counts as lost, and fails whoever needs it. To refuse the change, as PostgreSQL
does, every node would have to know every session's views. The part about functions went when a call came to mean one function.

**Test.** `whole_rows::a_temporary_view_fails_if_another_session_retypes_a_column_that_it_needs`.

**Cost.** None. The types are not stored.
