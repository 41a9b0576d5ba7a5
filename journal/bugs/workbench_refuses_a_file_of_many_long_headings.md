# The workbench cannot upload a file with 400 long headings

State: mended
Class: refused
Found by: a tester (a model) of the workbench

**How it showed.** The server refuses the request. The same tester saw goal seek meet the baseline at −0.01%, where 0 was expected.

**Cause.** An upload's statements travelled in its address, and did not fit.

**Fix.** The workbench sends them at the start of the body. Its request is still one transaction.
The goal seek was right: a price times 0.9999 is rounded back to its cents, so several values meet the baseline exactly.

**Test.** `http::a_body_is_loaded_whole_or_not_at_all`.

**Cost.** None.
