# A statement's error is lost beside a sweep that has no points

State: open
Class: wrong
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** Its `22012` or `42703` is not raised. Version 0.4 raises both. It came with 2bf0a167.

**Cause.** `statements_for_tables` leaves the statement to a question that never runs it.

**Fix.** None was tried.

**Test.** `bugs/open/wrong/statements_error_is_lost_beside_a_sweep_without_points.py`.

**Cost.** None.
