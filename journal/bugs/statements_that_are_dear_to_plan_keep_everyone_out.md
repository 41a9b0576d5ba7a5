# While one program floods a node with a join that takes 60 ms to plan, another user's everyday scenario waits 10 s and more, the administrator cannot sign in, and the program's own statement_timeout fires many seconds late

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** A flood of far dearer scans does none of this.

**Cause.** parsing, binding and planning come before the gate, and run in the interactive pool (scheduler/src/pool.rs), whose `ready` is one line in order of
arrival for all users. Each statement of the flood has 30 ms of a core before it is demoted or refused (watchdog.rs, `inspect`), and every wake-up of any other
statement, sign-in or cancellation waits for a whole round of them.

**Fix.** None yet.

**Test.** `bugs/long/faults/statements_that_are_dear_to_plan_keep_everyone_out.py`, which is expected to fail.
