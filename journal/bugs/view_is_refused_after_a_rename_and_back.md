# A view's question is refused after a column is renamed and renamed back

State: open
Class: refused
Found by: a tester of the fixes

**How it showed.** It gets `42702` if the table has lost another column since the capture was made. Before [the refusal after a swap](views_question_misses_a_reload.md) it was answered rightly.

**Cause.** That check takes the column for another. It was not traced further.

**Fix.** None. To undo the check would bring back a wrong answer. Refresh the capture.

**Test.** `bugs/open/refused/view_is_refused_after_a_rename_and_back.py`.

**Cost.** None.
