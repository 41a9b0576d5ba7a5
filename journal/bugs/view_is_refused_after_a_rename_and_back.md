# A view's question is refused after a column is renamed and renamed back

State: mended
Class: refused
Found by: a tester of the fixes

**How it showed.** It gets `42702` if the table has lost another column since the capture was made. Before [the refusal after a swap](views_question_misses_a_reload.md) it was answered rightly.

**Cause.** Once a drop had moved the columns, any later rename to a name counted as another column taking it.

**Fix.** [Identities](../identities.md). The column has its id throughout.

**Test.** `golden/stored_names_keep_their_meaning.slt`.

**Cost.** None of its own.
