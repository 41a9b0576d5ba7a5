# A statement's question still computed in today's type under a `SWEEP` or a `COMPARE`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions

**How it showed.** A scenario gave 1000 before an `integer` became a `numeric`, and 1100 after. Version 0.4 has it too.

**Cause.** An exploration describes its questions before it asks them, and a description knew only today's tables.

**Fix.** It is given the capture around it (`Resolver::captured_by`).

**Test.** `golden/question_after_an_alter.slt`.

**Cost.** None.
