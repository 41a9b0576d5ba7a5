# The waterfall misnumbered statements, and a cell that vanished named none

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** With the first lever untouched, each bar's number was one lower than in the list. A cell that a `DELETE` removed was said to have no source.

**Cause.** The waterfall counted the statements that were sent. A vanished cell asked only `why_not`, which relaxes the query and not the scenario.

**Fix.** Bars take the list's numbers, or letters where an item stands for several statements. A vanished cell asks `COMPARE STEPWISE` for the statement that takes its last row.

**Test.** `test_the_waterfall_has_the_lists_numbers_and_a_cell_names_what_removes_it` in `clients/workbench.py`.

**Cost.** None.
