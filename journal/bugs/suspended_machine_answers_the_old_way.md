# A node whose machine had been suspended woke with a lease that seemed valid

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** It answered from a dropped capture until its next heartbeat.

**Cause.** `CLOCK_MONOTONIC` stands still during a suspend.

**Fix.** A lease is as old as the monotonic clock, the time since boot or the wall clock says, whichever is most
(`catalog/clock.rs`).

**Test.** `simulation::leases::a_lease_runs_out_while_the_machine_is_suspended`, and the script, in `bugs/mended`.

**Cost.** A forward jump of the wall clock costs one heartbeat.
