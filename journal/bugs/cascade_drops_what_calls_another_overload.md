# DROP FUNCTION dbl(text) CASCADE drops a view that calls only dbl(integer)

State: mended
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Transaction::bind_functions` (crates/tables/src/functions.rs) records every overload with so many arguments, and `drop` (crates/session/src/drop.rs)
cascades by that.

**Fix.** [A call means one function](../a-call-means-one-function.md). A text depends only on the functions that its calls mean. One of 0.6 is settled before anything is dropped with it. Where a call cannot be settled, `CASCADE` refuses and drops nothing.

**Test.** `overloads.rs` (`random_overloads_are_chosen_kept_and_dropped_as_in_postgresql`).

**Cost.** A view with a sweep whose question calls one of several overloads has to be dropped by name, or with them all.
