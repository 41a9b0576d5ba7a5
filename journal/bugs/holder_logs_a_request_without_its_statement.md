# A holder logs a request without its statement's id

State: mended
Class: faults
Found by: joining the logs of six machines

**How it showed.** None of 113 lines `served a request` had a `span`, though the manual promises the statement's id on every node. The warning of a failed request was written the same way.

**Cause.** The span was moved into the macro as the line's parent, and so closed before the line was written.

**Fix.** It is lent.

**Test.** `operations::other_nodes_log_a_statement_under_the_same_id` had asserted nothing: its filter hid the coordinator's id too, and it found two absent ids equal. It now demands an id.

**Cost.** None.
