# The workbench took an integer figure for a key

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** For `SELECT discount, max(seconds) … GROUP BY discount` with seconds up 10%, it showed a difference of 0 in the "sum of discount".

**Cause.** [The fix for a year after a figure](workbench_takes_revenue_for_a_key.md) passed over a key with a fraction whenever a later `integer` told the rows apart.

**Fix.** If that guess and the leftmost columns differ, it takes the keys under which more rows match. If as many match, and anything has changed, it compares nothing.

**Test.** `test_an_integer_figure_after_a_key_with_a_fraction_is_a_measure` in `workbench.py`.

**Cost.** A result whose keys are in doubt is shown uncompared, and its measure may change when a lever first moves. A key that is cast to `text` leaves no doubt.
