# A view's question gives the baseline after a swap of columns, once another column is dropped

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** A view's question changes a captured column whose name then passes to another. It gets `42702`, but once any column of the table is dropped it gives the baseline.
A view that version 0.2.2 made does so after the swap alone, which is not in the script.

**Cause.** `check_captured_columns` told columns by their places. Once a drop had moved those it looked only at later renames.

**Fix.** [Identities](../identities.md). The view keeps the id of the column, and answers as before.

**Test.** `golden/stored_names_keep_their_meaning.slt`.

**Cost.** None of its own.
