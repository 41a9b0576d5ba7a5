# A scenario gets 23503 for a key that exists today and in the asked capture, if any subquery reads an older capture of the parent

State: open
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 answers.

**Cause.** Database::seen_by_subqueries (capture/src/ask/constraints.rs) replaces the pinned parent by the other capture's version, though that is older.

**Fix.** None yet.

**Test.** `bugs/open/refused/subquery_over_an_older_capture_loses_the_parents_key.py`, which is expected to fail.
