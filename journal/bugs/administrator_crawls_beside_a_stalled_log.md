# While its log is not read, a node takes a tenth of a second for each statement of an administrator

State: mended
Class: faults
Found by: the script of [an earlier bug](node_hangs_when_its_log_is_not_read.md)

**How it showed.** 306 of 2,000 statements had a reply after 20 s. Version 0.4 replies to all.

**Cause.** Each waited for [the backlog](kill_loses_queued_audit_lines.md), which was saved only once a tick.

**Fix.** A statement that waits wakes the backlog's thread, and is woken by it.

**Test.** `operations::a_node_whose_log_is_not_read_refuses_statements_until_it_is`.

**Cost.** None.
