# Under a filter on a figure, Side by side and Tornado showed a rise as the loss of everything

State: mended
Class: wrong
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** Rows were followed by an id and a whole-number figure. A saved scenario that added 10% to the figure had a change of -100%.

**Cause.** Whether rows [can be followed](workbench_filters_each_side_by_its_own_figure.md) was tested only under the draft's statements.

**Fix.** Each view names the scenarios and sweeps that it asks, and all are tested.

**Test.** `test_rows_that_a_views_own_scenarios_move_are_not_taken_for_lost` in `clients/workbench.py`.

**Cost.** Under such a filter, each of a view's scenarios is asked once more.
