# Nothing stops a `PURGE` that waits for a restarted holder

State: mended
Class: faults
Found by: a tester (a model) of the fixes to the cluster

**How it showed.** One of five nodes restarted on a slow disk. Under a `statement_timeout` of 2 s, a `PURGE` ran until the disk was quick again. It then committed, and gave `WI004`.

**Cause.** The holders of the table's old files are asked past the point of no return. Only a capture's commit calls `await_holders` before that.

**Fix.** Every commit now passes the point of no return just before its swap (`Write::commit_unless`), and `await_holders` is gone. So the waits for holders, for copies and for voters can all be stopped,
also that for a holder behind a cut link, which `await_holders` left out.

**Test.** `a_capture_can_be_stopped_while_a_holder_reads…` in `whatif/tests/it/waiting.rs`, which now also purges.

**Cost.** None.
