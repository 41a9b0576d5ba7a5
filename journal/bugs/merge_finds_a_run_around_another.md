# A merge of small segments could take two that were no neighbours

State: mended
Class: wrong
Found by: a tester (a model), as a lead from the code

**How it showed.** Only in a unit test. It takes many identical segments of one write. Rows would change their order, by which later appends are told.

**Cause.** `SameRuns` (`load/src/compact.rs`) closed the gap that a found run left, and could find the next across it.

**Fix.** The gap stays. To find an unbroken run at another place is harmless, since it has the same rows.

**Test.** `a_run_is_not_found_around_another` in that file.

**Cost.** None.
