# A relay that could not reach its own placement group had reads refused

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** `WI002` through every node whose relay it was.

**Cause.** A relay's failure to reach a shard was taken for everyone's.

**Fix.** A relay declines as soon as no likely holder is left, and its caller asks those below it directly. Only the
coordinator insists.

**Test.** `simulation::gathering::relays_that_cannot_reach_their_group_refuse_no_read`.

**Cost.** While a relay is cut off, the coordinator combines that group's outputs itself. Where a task's own input is
unreachable, the refusal can take twice the timeout.
