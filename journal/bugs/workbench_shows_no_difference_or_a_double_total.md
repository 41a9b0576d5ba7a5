# The workbench showed a difference of 0, or a total twice over

State: mended
Class: wrong
Found by: an outside review

**How it showed.** `SELECT sum(revenue), extract(month FROM month) … GROUP BY 2` under a price cut gave "Difference 0". With `ROLLUP` the tiles were doubled.

**Cause.** The page guessed the keys from the values, and added up every row.

**Fix.** The server [tells keys, subtotals and what adds up from the plan](../workbench.md).

**Test.** `test_the_keys_are_those_of_the_query`, `test_subtotals_are_not_added_to_their_groups` and `test_a_capture_with_subtotals_or_averages_is_not_added_up` in `workbench.py`; `http::the_plan_tells_keys_totals_and_subtotals`.

**Cost.** Averages, extremes and aggregates that a join may repeat get no total.
