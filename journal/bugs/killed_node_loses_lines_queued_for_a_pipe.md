# A killed node loses the lines that were queued for its log's reader

State: open
Class: security

**How it showed.** A node's log went to a pipe that nobody read for a while. A client read a table, the node got `SIGKILL`, and the pipe had no line of that statement.

**Cause.** Lines for anything but a file wait in the node's memory, so that a reader who stalls does not stop the node. Statements are refused only once 4 MiB wait.

**Fix.** None was tried. Each statement would have to wait until the pipe has taken its announcement, and then a reader who stalls stops every statement at once,
an administrator's too. The way round is to send the log to a file, which takes each line before the statement runs.

**Test.** `bugs/open/security/killed_node_loses_lines_queued_for_a_pipe.py`.

**Cost.** None.
