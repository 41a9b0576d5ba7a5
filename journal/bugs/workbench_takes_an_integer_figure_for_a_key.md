# The workbench took an integer figure for a key

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** For `SELECT discount, max(seconds) … GROUP BY discount` with seconds up 10%, it showed a difference of 0 in the "sum of discount".

**Cause.** [The fix for a year after a figure](workbench_takes_revenue_for_a_key.md) passed over a key with a fraction whenever a later `integer` told the rows apart.

**Fix.** The server [tells the keys from the plan](../workbench.md), and the page guesses nothing.

**Test.** `test_an_integer_figure_after_a_key_with_a_fraction_is_a_measure` in `workbench.py`.

**Cost.** None.
