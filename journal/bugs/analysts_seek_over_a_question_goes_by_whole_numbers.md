# An analyst's `SEEK` without `STEP` goes by whole numbers if its `SELECT` has a question in `FROM`. An administrator's goes by cents

State: open
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** With the same text, an administrator was told 2.42 and an analyst 2.

**Cause.** `ticks` in `capture/src/explore/mod.rs` looks for the input's column only in its own scope. That lacks the question's captures, and `forget_idle_tables` takes the table out of an analyst's.

**Fix.** None yet. Resolve a statement once, into a tree in which each question tells its captures.

**Way round.** Write the `STEP`.

**Test.** `bugs/open/wrong/analysts_seek_over_a_question_goes_by_whole_numbers.py`.

**Cost.** None.
