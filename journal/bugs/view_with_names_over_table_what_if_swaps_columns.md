# A view with a list of names over `TABLE what_if(…)` swaps its columns

State: open
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** Once the capture was replaced with its columns in another order, the cost showed as the revenue.

**Cause.** `captures_taken_by_place` goes by the text, and does not take `TABLE` for a `*`.

**Fix.** None was tried. Write `SELECT` with the columns' names.

**Test.** `bugs/open/wrong/view_with_names_over_table_what_if_swaps_columns.py`.

**Cost.** None.
