# PURGE succeeds, and turns a capture's 5.00 into 0.05: it applies a function's former definition to a column that has been converted since

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A column goes from cents to euros, and in the same transaction the function that divided by 100 is replaced by one that does not. Then a
purge runs. Control: the same conversion under a view, and under a function that reads the table. Both keep their 5.00, with WI004.

**Cause.** `check_views_still_fit` (crates/capture/src/build/refresh.rs) asks whether the definitions have changed only if the written-out text reads the table
more often than the capture's own. A function that is given the column as an argument reads no table, so it is never looked at.

**Fix.** None yet.

**Test.** `bugs/open/wrong/purge_applies_an_old_function_to_a_converted_column.py`, which is expected to fail.
