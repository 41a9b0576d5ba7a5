# A sweep got `42P01` for a table whose capture only its axis read

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** A statement that changed the table was told that it does not exist.

**Cause.** A table is not looked up if a capture knows it. The axis' captures counted, though they get no statements.

**Fix.** Only the `SELECT`'s captures count.

**Test.** `golden/statement_beside_another_capture.slt`.

**Cost.** None.
