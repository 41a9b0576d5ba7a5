# Under a filter on a figure, Waterfall lost the rows between a saved scenario's statements

State: mended
Class: wrong
Found by: a tester (a model) of the mends to loads and lakes

**How it showed.** A rise and a rebate showed as the loss and the return of all revenue.

**Cause.** [The first fix](workbench_loses_filtered_rows_in_other_views.md) tested each of the draft's steps, of which one may have several statements.

**Fix.** The test is itself a `COMPARE STEPWISE`.

**Test.** The end of `test_rows_that_a_views_own_scenarios_move_are_not_taken_for_lost` in `clients/workbench.py`.

**Cost.** None.
