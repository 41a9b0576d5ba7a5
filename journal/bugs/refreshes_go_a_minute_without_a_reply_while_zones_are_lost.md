# On crowded cores, a refresh can go a minute without a reply while zones are lost

State: open
Class: faults
Found by: an independent recorder of the promises

**How it shows.** On seven nodes that share six cores, with seed 6102, two refreshes had no reply within a minute. No statement is to go so long without one.

**Cause.** Not isolated. [A lead](../leads.md#could-hang-or-starve) has refreshes that make each other start again for as long.

**Fix.** None. Before [the mends for lagging holders](../lagging-holders.md#on-real-processes) there were five.

**Test.** None in this repository, which does not have that recorder.
