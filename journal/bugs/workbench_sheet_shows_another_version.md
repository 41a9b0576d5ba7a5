# A sheet showed another version's values, and its entries passed to another column

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** After a rate was changed elsewhere, "now" was not the rate that the figures rested on, so a rise showed as a loss. Lists of values missed a refresh. Typed rates applied as fees once "Set" was changed.

**Cause.** The sheet read today's table, once. Its entries did not belong to a column or a key.

**Fix.** Sheets and lists are read again for each version of the capture, and a stale capture's sheet reads `sources()`. Choosing another column or key clears the entries.

**Test.** `test_a_sheet_shows_the_captured_values_and_keeps_no_entry_for_another_column` in `clients/workbench.py`.

**Cost.** While the capture is stale, a row that feeds no figure has no "now".
