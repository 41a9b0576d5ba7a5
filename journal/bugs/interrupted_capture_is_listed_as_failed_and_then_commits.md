# An interrupted capture can be listed as failed, and then commit

State: open
Class: wrong
Found by: the promise check, seeds 940011 and 940012

**How it showed.** A `CREATE CAPTURE` ran across a recovery, and another on a machine that was suspended. `whatif.captures` listed each as `failed`, then as `running` too, and then as `committed`. Both were acknowledged.

**Cause.** An interruption gives `40001`, as a conflict does. `Session::run_in_transaction` then runs the statement again, and the lost attempt stays listed.

**Fix.** None was tried. The session could give its client that `40001`, if it could tell an interruption from a conflict. To remove the old row would not do, since it is listed before the statement's node wakes up.

**Way round.** Go by the statement's own outcome, or by the `committed` row.

**Test.** The episodes `suspended_machine` and `blank_voter_without_spares` of the promise check, by chance. There is no script yet.

**Cost.** None.
