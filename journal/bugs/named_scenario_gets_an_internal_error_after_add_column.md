# After `ADD COLUMN`, a named scenario got `XX000` if a later statement read its capture

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** "no input for plans", beside a second capture.

**Cause.** That one's database skips a statement on a table which it lacks. A stored reference has columns without rows, and passed for a table.

**Fix.** It goes by whether there are rows (`Database::knows`).

**Test.** `golden/statement_beside_another_capture.slt`.

**Cost.** None.
