# `what_if()` refused to set a parameter of a capture that its statements read

State: mended
Class: refused
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** `WI001`, though `WHAT IF` took the same statements.

**Cause.** Its `SET`s were checked against its own capture alone.

**Fix.** They are checked as those of `WHAT IF` are.

**Test.** `golden/statement_beside_another_capture.slt`.

**Cost.** None.
