# An older view lost its rows at the upgrade

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** Version 0.2.2 made `SELECT revenue FROM s.r WHERE (20, 11) IN ((SELECT * FROM s.r))`, which then had no rows. And a view whose question has `UPDATE … FROM u` could get `42703` for a column of `u`.

**Cause.** [The fix for older views](older_records_keep_their_mistakes.md) put the view's own columns first, even if it shows only some. It missed a comparison behind double parentheses. And it took every table of a question for the one whose columns are shown.

**Fix.** The view's columns give the order only if it has them all or starts with a `*`. Any number of parentheses is skipped. A question with a `FROM` or `USING` keeps its tables' columns.

**Test.** `a_position_counts_only_in_a_query_with_a_star_of_its_own` in `by_position.rs` has the parentheses. The rest was checked by hand on a folder of 0.2.2.

**Cost.** Such a comparison gets `55000` until the view is made again. An older view that has a `t.*`, and compares with a subquery over a named scenario's capture, can get `55000` though it is right.
