# A killed node lost the lines that were queued for its log's reader

State: mended
Class: security
Found by: not recorded

**How it showed.** A node's log went to a pipe that nobody read for a while. A client read a table, the node got `SIGKILL`, and the pipe had no line of that statement.

**Cause.** Lines for anything but a file waited in the node's memory, so that a reader who stalls does not stop the node. Statements were refused only once 4 MiB waited.

**Fix.** A statement waits until its `running` line has been written, before it runs and again before its first row, now over HTTP too (`Entry::await_record`).
It gets `53000` if the pipe takes nothing for 2 s, or not its line within 10 s. After that, others are refused at once until the reader goes on.
An administrator can still sign in, `SET`, `SHOW`, and query the system's views.

**Test.** `no_statement_is_answered_before_a_pipe_has_taken_its_line` in `whatif/tests/it/operations.rs`.

**Cost.** A reader that stalls stops statements once the pipe is full, which is usually at 64 KiB and no longer at 4 MiB. Where the log is no file, each statement waits for
the log's thread once or twice; that was not timed. A kill can still lose a queued line of a statement's end, and those of what an administrator may do during a stall, which includes ending sessions.
