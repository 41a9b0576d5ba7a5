# The workbench compares nothing if a key with a fraction and an `integer` each tell the rows apart

State: open
Class: refused
Found by: a tester of the fixes

**How it showed.** `SELECT discount, plan_id, sum(rate) … GROUP BY 1, 2` is shown with the right rows, and without its baseline. Version 0.2.2 compared it.

**Cause.** The workbench guesses the keys from the rows, and [gives up where two guesses fit as well](workbench_takes_an_integer_figure_for_a_key.md).

**Fix.** None. To undo that would bring back a false difference. Cast the keys to `text`.

**Test.** `bugs/open/refused/workbench_compares_nothing_beside_an_integer.py`.

**Cost.** None.
