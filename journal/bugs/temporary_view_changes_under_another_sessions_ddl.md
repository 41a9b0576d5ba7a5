# Another session retypes a column under a temporary view, whose `a / b` then gives 0.5 for 0

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** a temporary view is not in the catalog, so `Transaction::views_over` (crates/tables/src/views.rs) and `dependents` (crates/session/src/drop.rs) miss
it in other sessions. Its bindings have no types, and `functions_as_stored` (crates/tables/src/functions.rs) takes any overload once its own is gone.

**Fix.** None yet.

**Test.** `bugs/open/wrong/temporary_view_changes_under_another_sessions_ddl.py`, which is expected to fail.
