# The workbench took revenue for a key when a year came after it

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** For `SELECT region, sum(price), year … GROUP BY region, year` with prices up 10%, it showed a difference of 0 in the "sum of year".

**Cause.** It took number columns for keys from left to right, until the rows were told apart.

**Fix.** From the first column with a fraction on, it takes only `integer` and `smallint` columns, if that suffices. No sum or count has those types. It is still a guess, since a result does not tell its keys: a `numeric` key such as `extract(year …)` has to come before the figures, as docs/workbench.md says.

**Test.** `test_a_figure_before_an_integer_key_is_a_measure` in `workbench.py`.

**Cost.** A key with a fraction was then taken for a figure, [which is mended too](workbench_takes_an_integer_figure_for_a_key.md).
