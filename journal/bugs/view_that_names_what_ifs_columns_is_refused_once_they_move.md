# A view that takes the columns of `what_if()` by name is refused once they move

State: open
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** It got `55000` if it had a `*` over anything else, or `WHERE (` right after the call. Version 0.4 answered.

**Cause.** `captures_taken_by_place` in `language/src/parse/tokens.rs` goes by tokens. It counts any `*` in the text.

**Fix.** Only a view's own list of names counts no more. The rest needs the syntax tree.

**Way round.** Make the view again.

**Test.** `bugs/open/refused/view_that_names_what_ifs_columns_is_refused_once_they_move.py`.

**Cost.** None.
