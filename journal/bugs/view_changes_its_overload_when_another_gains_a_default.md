# A view's `fee(1)` goes over to fee(integer, integer), which it calls elsewhere, once that is given a default

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Transaction::functions_as_stored` (crates/tables/src/functions.rs) keeps one list of functions for the whole text, and picks among them again at
each reading.

**Fix.** None yet.

**Test.** `bugs/open/wrong/view_changes_its_overload_when_another_gains_a_default.py`, which is expected to fail.
