# A workbench lever that was filtered on the empty text changed all rows

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** With the empty text picked as a lever's filter, the statement had no `WHERE`, and the difference was
+100.00 in place of +10.00.

**Cause.** The picker had the same value for that option as for no choice.

**Fix.** That option has a value of its own, and is shown as `''`. Links that were saved earlier mean what they did.

**Test.** `test_a_lever_can_be_filtered_on_the_empty_text` in `workbench.py`.

**Cost.** None.
