# A node whose log is not read stops answering

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** Every client hung after some 240 statements.

**Cause.** Whichever thread logged wrote to standard error itself.

**Fix.** Unless that is a file, lines go through a bounded queue (`server/src/log.rs`). Statements get `53000` while it
is a quarter full, so that none goes unrecorded. A panic no longer waits for the reader either, and leaves an audit line
with the user and the id of its statement.

**Test.** `a_node_whose_log_is_not_read_refuses_statements_until_it_is` in `whatif/tests/it/operations.rs`.

**Cost.** `kill -9` loses the lines that are queued, but [no statement runs before its own has left](killed_node_loses_lines_queued_for_a_pipe.md).
