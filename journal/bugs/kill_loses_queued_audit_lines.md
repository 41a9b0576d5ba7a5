# A kill can lose audit lines that wait for a stalled reader

State: open
Class: security
Found by: not recorded

**How it showed.** The log is a full pipe. An administrator's query of a system view is answered, and after a kill it has no line. The line of another statement's end can be lost too. It is what remains of [an earlier bug](killed_node_loses_lines_queued_for_a_pipe.md).

**Cause.** `server/src/log.rs` queues in memory the lines that no statement waits for, so that an administrator can still act.

**Fix.** None yet. Such lines could wait on the node's disk.

**Way round.** Log to a file.

**Test.** `bugs/open/security/kill_loses_queued_audit_lines.py`.

**Cost.** None.
