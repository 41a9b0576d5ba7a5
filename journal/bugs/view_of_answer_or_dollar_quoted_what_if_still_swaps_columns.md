# A view of `answer()`, or of `what_if()` in rarer spellings, swaps columns once its capture is replaced

State: open
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** Under a list of names it gave the cost for the revenue, [as plainer views did](view_of_what_if_swaps_columns_when_its_capture_is_replaced.md).

**Cause.** `captures_taken_by_place` in `language/src/parse/tokens.rs` goes by tokens. It misses `answer()`, `$$` and `E` strings, and a list on a join's alias.

**Fix.** None yet. Note the columns of each call as it is bound.

**Way round.** Take the columns by their names.

**Test.** `bugs/open/wrong/view_of_answer_or_dollar_quoted_what_if_still_swaps_columns.py`.

**Cost.** None.
