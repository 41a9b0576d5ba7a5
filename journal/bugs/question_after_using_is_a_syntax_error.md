# A question in parentheses was a syntax error after `USING`

State: mended
Class: refused
Found by: a test of views

**How it showed.** `DELETE FROM t USING (WHAT IF (…) TABLE c) q` got `42601`.

**Cause.** A question was looked for only after `FROM`, `JOIN` and a comma.

**Fix.** It is after `USING` too.

**Test.** `golden/question_after_using.slt`.

**Cost.** None.
