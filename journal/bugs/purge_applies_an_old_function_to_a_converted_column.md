# PURGE succeeds, and turns a capture's 5.00 into 0.05: it applies a function's former definition to a column that has been converted since

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A column goes from cents to euros, and in the same transaction the function that divided by 100 is replaced by one that does not. Then a
purge runs. Control: the same conversion under a view, and under a function that reads the table. Both keep their 5.00, with WI004.

**Cause.** `check_views_still_fit` (crates/capture/src/build/refresh.rs) asks whether the definitions have changed only if the written-out text reads the table
more often than the capture's own. A function that is given the column as an argument reads no table, so it is never looked at.

**Fix.** The test of how often a table is read is gone. A view that only supplies the factor had slipped past it too. Any restructured table, together with any
changed definition, now needs `REFRESH CAPTURE`.

**Test.** `golden/purge_after_a_conversion.slt`.

**Cost.** `PURGE` also gives `WI004` if the two changes had nothing to do with each other. Nothing recorded tells those cases apart.
