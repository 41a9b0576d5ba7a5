# An axis read today's rows if the capture was asked by `why_not()` or `trace()`

State: mended
Class: wrong
Found by: a tester (a model) of the mends to questions

**How it showed.** After an `UPDATE`, the point was 100 where it had been 20.

**Cause.** Those calls are statements of their own, whose capture the scope did not know.

**Fix.** The sweep is told their captures.

**Test.** `golden/questions_see_the_captured_rows.slt`.

**Cost.** None.
