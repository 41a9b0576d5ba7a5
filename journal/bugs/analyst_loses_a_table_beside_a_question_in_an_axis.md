# An analyst's sweep got `42P01` for a table that it only changes, if its axis had a question

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** The table was said not to exist.

**Cause.** It left the scope for the question to check the statement. One in an axis or a target gets no statements.

**Fix.** Only the `SELECT`'s questions count.

**Test.** `golden/statement_beside_another_capture.slt`.

**Cost.** None.
