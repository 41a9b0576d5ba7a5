# DROP FUNCTION dbl(text) CASCADE drops a view that calls only dbl(integer)

State: open
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Transaction::bind_functions` (crates/tables/src/functions.rs) records every overload with so many arguments, and `drop` (crates/session/src/drop.rs)
cascades by that.

**Fix.** None yet.

**Test.** `bugs/open/lost/cascade_drops_what_calls_another_overload.py`, which is expected to fail.
