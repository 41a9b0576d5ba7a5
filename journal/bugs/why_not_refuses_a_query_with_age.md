# `WHY NOT` is refused for a capture that calls `age()` with one argument, even about a row that is present

State: mended
Class: refused
Found by: a tester (a model) of questions

**How it showed.** Each question gets `0A000`, "a row whose relaxed query cannot be written".

**Cause.** `age(x)` reads the clock. `Editor::present` in `language/src/relaxable/editor.rs` writes out only `now()` and its like, and the relaxed query is bound without a clock.

**Fix.** Relaxed SQL writes out the captured date as its first argument.

**Test.** `golden/why_not_beside_age.slt`.

**Cost.** None.
