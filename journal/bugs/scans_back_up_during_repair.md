# After two losses under load, some scans are refused or wait over ten seconds

State: open
Class: faults
Found by: the working day on 999 machines

**How it shows.** While copies are repaired on nodes that were nearly busy already, about one scan in sixteen gets `53000`, and a few wait long.
Everyday scenarios go on, and nothing is lost. At first most scans had no answer in a minute, until the load ended.

**Cause.** Slow machines kept their full share, and no coordinator knew of their lines. [The journal](../repair-under-load.md) has the runs. What causes the remaining waits is not known. [Levels that did not come back](lost_level_is_not_made_again.md) may have, and no such run has followed their fix.

**Fix.** In part: a late holder gives requests back or refuses them, and repair gives way. On [953 machines](../operators-hour.md#on-999-machines), one scan in six was still missed.

**Test.** `simulation::shedding` for what is mended. The rest needs nodes with gigabytes to repair.
