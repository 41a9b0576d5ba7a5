# A large MERGE deletes a key under ON DELETE RESTRICT, though a row that it inserts refers to that key

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A small one is refused.

**Cause.** `change_in_lots` in session/src/lots.rs checks RESTRICT before `merge` in change.rs has made the insertions.

**Fix.** None yet.

**Test.** `bugs/long/wrong/merge_in_lots_ignores_restrict_for_the_rows_it_inserts.py`, which is expected to fail.
