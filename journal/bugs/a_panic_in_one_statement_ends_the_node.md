# A bug in one statement ended its node, or every node

State: mended
Class: crash
Found by: not recorded

**How it showed.** Each panic in planning or executing aborted the process, on all nodes at once if the statement ran on all.

**Cause.** Aborting was the only guard against taking a closed channel for the end of the rows.

**Fix.** The panic hook marks the statement's account before anything unwinds, and no job of that account gives a result or
commits after that. The client gets `XX000`, and the log a line. A panic in the catalog, the store, a commit or background work
still ends the process (`scheduler/src/contain.rs`).

**Test.** `panics`, which plants one in parsing, binding, planning, both executors and both ends of a shuffle.

**Cost.** None. The check under faults now kills a worker in mid-task with `gather::task=return`, since a panic there no longer
does.
