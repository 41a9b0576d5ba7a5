# A link that led nowhere showed another capture's figures

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** So it was with one that was cut short, and with one to a capture that the reader lacked.

**Cause.** A place that did not exist fell back to the first capture.

**Fix.** Only a tab that has no place yet does. Any other says what is missing, also when its capture is dropped while it is open.

**Test.** `test_a_link_that_leads_nowhere_says_so` in `clients/workbench_versions.py`.

**Cost.** None.
