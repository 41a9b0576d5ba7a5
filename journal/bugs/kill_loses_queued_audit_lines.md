# A kill can lose audit lines that wait for a stalled reader

State: mended
Class: security
Found by: a reading of the documents of 0.4 (by a model), which admitted it. Who first saw it was not recorded

**How it showed.** The log is a full pipe. An administrator's query of a system view is answered, and after a kill it has no line. The line of another statement's end can be lost too. It is what remains of [an earlier bug](killed_node_loses_lines_queued_for_a_pipe.md).

**Cause.** `server/src/log.rs` queues in memory the lines that no statement waits for, so that an administrator can still act.

**Fix.** Lines that have waited for a tenth of a second are also put into `unread.log` in the data folder, and the next process logs them. An administrator's statement waits for that. The script is replaced, since it looked only at the dead process's pipe.

**Test.** The end of `operations::no_statement_is_answered_before_a_pipe_has_taken_its_line`.

**Cost.** After a kill some lines may come twice. They are still lost if the disk fails too, or the node never starts again.
