# `answer('…')` in `what_if()` read today's rows beside its twin in `FROM`

State: mended
Class: wrong
Found by: a tester (a model) of the mends to questions

**How it showed.** The figure went from 40 to 200 after an `UPDATE`.

**Cause.** Only questions in parentheses got texts of their own.

**Fix.** Both spellings do.

**Test.** `golden/questions_see_the_captured_rows.slt`.

**Cost.** None.
