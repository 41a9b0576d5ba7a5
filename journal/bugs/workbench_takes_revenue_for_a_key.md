# The workbench took revenue for a key when a year came after it

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** For `SELECT region, sum(price), year … GROUP BY region, year` with prices up 10%, it showed a difference of 0 in the "sum of year".

**Cause.** It took number columns for keys from left to right, until the rows were told apart.

**Fix.** The server [tells the keys from the plan](../workbench.md), and the page guesses nothing.

**Test.** `test_a_figure_before_an_integer_key_is_a_measure` in `workbench.py`.

**Cost.** None.
