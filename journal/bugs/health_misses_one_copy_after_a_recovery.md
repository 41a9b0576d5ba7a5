# After a recovery, `whatif.health` once kept counting one missing copy

State: open
Class: faults
Found by: the promise check, seed 940024

**How it showed.** In `blank_voter_without_spares`, one node said 0 at 43 s after the operator's command. From 65 s until the check gave up, at 133 s, all said 1. Every answer was right, and nothing that was acknowledged was lost.

**Cause.** Not found. No log has a warning from then. An audit that does not end in time counts as one missing copy (`cluster/src/control/health.rs`), so it is not known that a file lacked one.

**Fix.** None was tried.

**Test.** That episode, by chance. No script shows it.

**Cost.** None.
