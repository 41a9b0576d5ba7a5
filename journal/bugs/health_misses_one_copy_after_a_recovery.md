# After a recovery or a zone's loss, `whatif.health` can keep counting one missing copy

State: open
Class: faults
Found by: the promise check, seeds 940024 and 940034

**How it showed.** In `blank_voter_without_spares`, one node said 0 at 43 s after the operator's command. From 65 s until the check gave up, at 133 s, all said 1. Every answer was right, and nothing that was acknowledged was lost. In `large_zone_lost_for_good` on nine starved nodes, some said 1 and some 0 after 120 s. Both clusters listed two more nodes than were running, left by an earlier episode.

**Cause.** Not found. No log has a warning from then. An audit that does not end in time counts as one missing copy (`cluster/src/control/health.rs`), so it is not known that a file lacked one.

**Fix.** None was tried.

**Test.** Those episodes, by chance. No script shows it.

**Cost.** None.
