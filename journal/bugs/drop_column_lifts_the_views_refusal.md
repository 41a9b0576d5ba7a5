# A view's question gives the baseline after a swap of columns, once another column is dropped

State: open
Class: wrong
Found by: a tester of the fixes

**How it showed.** A view's question changes a captured column whose name then passes to another. It gets `42702`, but once any column of the table is dropped it gives the baseline.
A view that version 0.2.2 made does so after the swap alone, which is not in the script.

**Cause.** [The refusal](views_question_misses_a_reload.md) does not outlast the drop. It was not traced further.

**Fix.** That refusal was the attempt. Make the view again, and refresh the capture, after a swap.

**Test.** `bugs/open/wrong/drop_column_lifts_the_views_refusal.py`.

**Cost.** None.
