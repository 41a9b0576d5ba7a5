# The workbench shows figures under a filter whose rows it could not follow

State: mended
Class: wrong
Found by: a tester (a model) of the workbench, as a lead

**How it showed.** If the test that [a filter picks the same rows on both sides](workbench_filters_each_side_by_its_own_figure.md) failed, or was still running, the figures were shown as if it had passed.

**Cause.** `useFiltering` (`workbench/views/filters.js`) looked only for an answer that the rows had moved.

**Fix.** The test's error is shown in place of the figures, and they fade out while it runs.

**Test.** `test_a_filter_on_a_figure_picks_the_same_rows_on_both_sides` in `clients/workbench.py`.

**Cost.** None.
