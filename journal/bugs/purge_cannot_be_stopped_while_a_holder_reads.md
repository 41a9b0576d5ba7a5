# Nothing stops a `PURGE` that waits for a restarted holder

State: open
Class: faults
Found by: a tester (a model) of the fixes to the cluster

**How it showed.** One of five nodes restarted on a slow disk. Under a `statement_timeout` of 2 s, a `PURGE` ran until the disk was quick again. It then committed, and gave `WI004`.

**Cause.** The holders of the table's old files are asked past the point of no return. Only a capture's commit calls `await_holders` before that.

**Fix.** None was tried.

**Test.** `bugs/open/faults/purge_cannot_be_stopped_while_a_holder_reads.py`.

**Cost.** None.
