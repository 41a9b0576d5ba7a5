# After a reload, a view's change missed a capture that has the table by an earlier name

State: mended
Class: wrong
Found by: [the model test](../histories.md), seed 102929

**How it showed.** A table was captured and then renamed. A view changed it, and read both it and the capture. After a reload the capture's part was its baseline.

**Cause.** The change went on to the dropped table's namesake, and the capture does not know that name.

**Fix.** The view gets `42P09` while a capture has the dropped table by another name.

**Test.** `crates/whatif/tests/golden/reloads_with_other_columns.slt`.

**Cost.** That holds for any such view of several relations, whether or not it reads that capture.
