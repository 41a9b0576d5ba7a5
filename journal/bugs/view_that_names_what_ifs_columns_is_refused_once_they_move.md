# A view that takes the columns of `what_if()` by name is refused once they move

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** It got `55000` if it had a `*` over anything else, or `WHERE (` right after the call. Version 0.4 answered.

**Cause.** `captures_taken_by_place` in `language/src/parse/tokens.rs` goes by tokens. It counts any `*` in the text.

**Fix.** The binder shows the item with [the columns that it had](../columns-as-stored.md), so no spelling matters.

**Test.** `random_views::a_view_keeps_its_rows_unless_a_column_that_it_reads_is_gone`, and `formats/unrecorded-calls.slt` for the views of 0.4.

**Cost.** None.
