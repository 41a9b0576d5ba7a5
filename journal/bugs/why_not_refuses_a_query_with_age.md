# `WHY NOT` is refused for a capture that calls `age()` with one argument, even about a row that is present

State: open
Class: refused
Found by: a tester (a model) of questions

**How it showed.** Each question gets `0A000`, "a row whose relaxed query cannot be written".

**Cause.** `age(x)` reads the clock. `Editor::present` in `language/src/relaxable/editor.rs` writes out only `now()` and its like, and the relaxed query is bound without a clock.

**Fix.** None yet. Write it out with the captured date.

**Way round.** Write `age(current_date, x)`.

**Test.** `bugs/open/refused/why_not_refuses_a_query_with_age.py`.

**Cost.** None.
