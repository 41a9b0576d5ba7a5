# RETURNING shows a value that was not stored

State: mended
Class: wrong
Found by: a tester who read the new code

**How it showed.** An `UPDATE` that set a sum of floats returned other digits than it stored. It was never released.

**Cause.** `RETURNING` is a second query, which computes the subqueries again, and floats add up otherwise in another order.

**Fix.** Such a statement is refused before it changes anything. To hand back the rows that the edit has written would answer it, and is not built.

**Test.** `bugs/mended/returning_shows_a_value_that_was_not_stored.py`.

**Cost.** The refusal.
