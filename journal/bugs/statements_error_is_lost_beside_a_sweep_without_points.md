# A statement's error is lost beside a sweep that has no points

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** Its `22012` or `42703` is not raised. Version 0.4 raises both. It came with 2bf0a167.

**Cause.** `statements_for_tables` leaves the statement to a question that never runs it.

**Fix.** A sweep that finds no point runs the statements before the first that reads an input, and so do the questions in its `FROM`, each for its own captures. Then it is described,
which checks the names and types of the other statements and of their questions. To run them on today's tables, as 0.4 did, would fail on rows that no capture has.

**Test.** `golden/sweep_without_points.slt`.

**Cost.** A sweep without points fails on a faulty scenario also where it stands alone.
