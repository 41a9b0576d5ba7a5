# RETURNING shows a value that was not stored

State: mended
Class: wrong
Found by: a tester who read the new code

**How it showed.** An `UPDATE` that set a sum of floats returned other digits than it stored. It was never released.

**Cause.** `RETURNING` is a second query, which computes the subqueries again, and floats add up otherwise in another order.

**Fix.** At first such a statement was refused. Now [the edit itself gives the rows](../one-source.md).

**Test.** `bugs/mended/returning_shows_a_value_that_was_not_stored.py`.

**Cost.** None.
