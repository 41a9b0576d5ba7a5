# A view of `answer()`, or of `what_if()` in rarer spellings, swaps columns once its capture is replaced

State: mended
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** Under a list of names it gave the cost for the revenue, [as plainer views did](view_of_what_if_swaps_columns_when_its_capture_is_replaced.md).

**Cause.** `captures_taken_by_place` in `language/src/parse/tokens.rs` goes by tokens. It misses `answer()`, `$$` and `E` strings, and a list on a join's alias.

**Fix.** The binder shows the item with [the columns that it had](../columns-as-stored.md), so no spelling matters.

**Test.** `random_views::a_view_keeps_its_rows_unless_a_column_that_it_reads_is_gone`, and `formats/unrecorded-calls.slt` for the views of 0.4.

**Cost.** None.
