# Twenty half-read results stopped every query on their node

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** One idle connection with 20 suspended portals made `SELECT 1` wait a minute for everyone, and then fail.

**Cause.** A stream kept its permit until its last row was read, and only processor time made a permit overdue.

**Fix.** A statement knows when it waits for its client (`scheduler/src/client.rs`). While it does, its permits count against
nobody else, in every queue.

**Test.** `waiting::half_read_results_keep_out_no_query`.

**Cost.** The number of open streams is no longer bounded by itself, only their memory.
