# An interrupted capture can be listed as failed, and then commit

State: mended
Class: wrong
Found by: the promise check, seeds 940011 and 940012

**How it showed.** A `CREATE CAPTURE` ran across a recovery, and another on a machine that was suspended. `whatif.captures` listed each as `failed`, then as `running` too, and then as `committed`. Both were acknowledged.

**Cause.** An interruption gives `40001`, as a conflict does. `Session::run_in_transaction` then runs the statement again, and the lost attempt stays listed.

**Fix.** A capture, refresh or alteration that was interrupted, or that a recovery overtook, is not run again (`attempts_max` in `session/src/access/writes.rs`). Its client gets the `40001`. To remove the old row would not do, since it is listed before the statement's node wakes up. An attempt that loses to another write, or to a `RESTORE`, is still listed as failed, and tried again.

**Test.** `cluster::a_capture_that_is_listed_as_interrupted_never_commits`.

**Cost.** The client must send an interrupted capture again.
