# An unrelated capture's version reached a statement's question

State: mended
Class: wrong
Found by: a tester (a model) of the mends to questions

**How it showed.** A figure went from 100 to 20 beside a later statement that it did not need, or beside another `what_if()` with the same question.

**Cause.** The captures of all statements counted, and one answer served both calls.

**Fix.** Only statements that can affect what is asked count (`Scope::names_needed`). Each call's questions get texts of their own.

**Test.** `golden/questions_see_the_captured_rows.slt`.

**Cost.** None.
