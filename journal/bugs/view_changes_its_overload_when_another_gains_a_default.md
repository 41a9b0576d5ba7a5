# A view's `fee(1)` goes over to fee(integer, integer), which it calls elsewhere, once that is given a default

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Transaction::functions_as_stored` (crates/tables/src/functions.rs) keeps one list of functions for the whole text, and picks among them again at
each reading.

**Fix.** [A call means one function](../a-call-means-one-function.md). Each stored call records its own function. A view or a function of 0.6 gets that record before one of its functions gains a default.

**Test.** `overloads.rs` (`random_overloads_are_chosen_kept_and_dropped_as_in_postgresql`).

**Cost.** One more binding when a text with overloads is stored. A named scenario of 0.6 gets the record only by `REFRESH SCENARIO`.
