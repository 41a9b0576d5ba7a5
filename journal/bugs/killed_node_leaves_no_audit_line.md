# A statement whose node was killed left no audit line

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** An analyst had read rows of a table when the node got `SIGKILL`. The log did not name her statement.

**Cause.** Its only line was written when it ended.

**Fix.** A statement is announced by a line with the message `running` before it runs, with the names that it writes. If they stand for
more, as a view does, it is announced again before its first row is sent. A write that is killed in its commit has only the names as
written. For a log that goes to a pipe, see [its own page](killed_node_loses_lines_queued_for_a_pipe.md).

**Test.** `access::the_log_has_a_statement_whose_node_is_killed`.

**Cost.** About twice the lines in the log, and one more write to it before each statement.
