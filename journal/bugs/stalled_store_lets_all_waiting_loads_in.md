# A stall of an object store lets all waiting loads in at once, and they then fail for memory

State: mended
Class: crash
Found by: a tester (a model) of the mends of rights, logs and waves

**How it showed.** Of 56 loads on a node of 512 MiB, some got `53200` once the store answered. The peak was 527 MiB, and 189 without the stall. No release has had this.

**Cause.** [A permit that waits for a store](slow_backup_holds_up_loads.md) counted against no other, however many did.

**Fix.** Only as many count so as the queue may run.

**Test.** `a_store_that_stalls_lets_in_only_as_many_more_jobs_as_may_run` in `scheduler`.

**Cost.** Beyond that, a stalled store holds up others again.
