# The workbench compared nothing if a key with a fraction and an `integer` each tell the rows apart

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** `SELECT discount, plan_id, sum(rate) … GROUP BY 1, 2` was shown with the right rows, and without its baseline. Version 0.2.2 compared it.

**Cause.** The workbench guessed the keys from the rows, and [gave up where two guesses fit as well](workbench_takes_an_integer_figure_for_a_key.md).

**Fix.** The server [tells the keys from the plan](../workbench.md), and the page guesses nothing.

**Test.** `test_a_key_with_a_fraction_beside_an_integer_key` in `workbench.py`.

**Cost.** None.
