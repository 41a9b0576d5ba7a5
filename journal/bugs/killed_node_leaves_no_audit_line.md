# A statement whose node is killed leaves no audit line

State: open
Class: security

**How it showed.** An analyst had read rows of a table when the node got `SIGKILL`. The log did not name her statement.

**Cause.** Its only line is written when it ends.

**Fix.** None was tried. A second line at the start would double the log, and would have only the names as they are written.
The analyst needs a way to kill the node, or the luck that something does.

**Test.** `bugs/open/security/killed_node_leaves_no_audit_line.py`.

**Cost.** None.
