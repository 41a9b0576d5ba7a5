# After two losses under load, some scans are refused or wait over ten seconds

State: open
Class: faults
Found by: the working day on 999 machines

**How it shows.** While copies are repaired on nodes that were nearly busy already, about one scan in sixteen gets `53000`, and a few wait long.
Everyday scenarios go on, and nothing is lost. At first most scans had no answer in a minute, until the load ended.

**Cause.** Slow machines kept their full share, and no coordinator knew of their lines. [The journal](../repair-under-load.md) has the runs. What causes the remaining waits is not known. [Levels that did not come back](lost_level_is_not_made_again.md) may have, and no such run has followed their fix.

**Fix.** In part. Before the gate, on [953 machines](../operators-hour.md#on-999-machines), one scan in six was missed. With it, on [200](../where-the-time-goes.md#on-200-machines-again), people waited a minute after a rack's loss.
[Since then](../lagging-holders.md) a holder declines only the shards that it lacks, late work stays booked, and programs are refused first. In the simulation [some still wait 3 to 6 s](waits_pass_their_bounds_when_holders_turn_slow.md) after the loss.

**Test.** `simulation::shedding` and `simulation::laggards` for what is mended. The rest needs nodes with gigabytes to repair.
