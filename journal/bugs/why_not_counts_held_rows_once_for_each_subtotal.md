# Under `ROLLUP` or `CUBE`, the detail of `WHY NOT` says that a filter held back more rows than the table has

State: open
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** A filter holds back two rows of a table of three. Under `ROLLUP` the detail said four.

**Cause.** `Findings::observe` in `whynot/src/evidence.rs` adds up the counts of all matching rows, subtotals too.

**Fix.** None yet. Count a source row once, or give no number.

**Way round.** Name all the keys in the condition.

**Test.** `bugs/open/wrong/why_not_counts_held_rows_once_for_each_subtotal.py`.

**Cost.** None.
