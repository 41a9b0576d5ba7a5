# A view with a list of names over `TABLE what_if(…)` swaps its columns

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** Once the capture was replaced with its columns in another order, the cost showed as the revenue.

**Cause.** `captures_taken_by_place` goes by the text, and does not take `TABLE` for a `*`.

**Fix.** The binder shows the item with [the columns that it had](../columns-as-stored.md), so no spelling matters.

**Test.** `random_views::a_view_keeps_its_rows_unless_a_column_that_it_reads_is_gone`, and `formats/unrecorded-calls.slt` for the views of 0.4.

**Cost.** None.
