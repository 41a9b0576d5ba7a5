# Exports had unnamed columns and unmarked subtotals, or only 2,000 rows

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** A column `total_0` added up to four times its total, and 1,064 customers were missing without a word.

**Cause.** An export was the result that the view drew from.

**Fix.** A view that shows part of its rows, or subtotals, gives the export a statement for all rows and no subtotals, with names. One that is too large for a response is an error.

**Test.** `test_an_export_of_cells_has_names_and_no_subtotals` and `test_the_first_rows_of_a_long_capture_are_those_of_the_whole_comparison_and_the_export_has_all` in `clients/workbench.py`. That one used to hold the export to the first 2,000 rows. It now holds the view's statement to those, and the export to all.

**Cost.** Such an export is a further request.
