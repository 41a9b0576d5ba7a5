# A capture of 0.4 over a view turned stale when the table beneath was renamed

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** No row and no view had changed, but `stale` was true, and `REFRESH EVERY` got `55000`.

**Cause.** Format 2 did not record a capture's views. `has_its_views` then compared the written-out texts, and those have the table's name.

**Fix.** [Plans are compared](../one-test-of-a-capture.md), over the tables under the names that the capture has for them. No record of views is kept any more.

**Test.** `tests/formats/bound-otherwise.slt`.

**Cost.** None.
