# `CREATE VIEW` took a `what_if()` whose question named no such column

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** A view that could never be read took a good one's place. No release had this.

**Cause.** Such a question is [asked where it is read](../a-question-and-its-place.md), and making a view reads nothing.

**Fix.** It is described when the view is made.

**Test.** `golden/statement_beside_another_capture.slt`.

**Cost.** None.
