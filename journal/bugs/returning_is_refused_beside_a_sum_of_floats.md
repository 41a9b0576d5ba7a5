# UPDATE … RETURNING gets 0A000 if a subquery sums floats, though the stored value is a right answer

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `change` in session/src/change.rs computes RETURNING by a second query, and not from the rows that it has written.

**Fix.** None yet.

**Test.** `bugs/long/refused/returning_is_refused_beside_a_sum_of_floats.py`, which is expected to fail.
