# `what_if()` gave another answer beside a newer capture

State: mended
Class: wrong
Found by: a tester (a model) of the last mends to trace, questions, lakes and views

**How it showed.** A view of `what_if('older', …)`, with a question in its statement, gave 9 alone and 27 when a newer capture was joined to it.

**Cause.** The question was told all captures of the statement, and they disagreed.

**Fix.** It is told only those of the calls that have it (`Scope::under_question`).

**Test.** `questions::points_targets_and_questions_in_statements_see_the_tables_as_captured`.

**Cost.** None.
