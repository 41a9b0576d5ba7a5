# Circuits that do not all fit are built again and again, and refreshes wait

State: open
Class: slow
Found by: the operator's hour on 200 machines

**How it shows.** With thirteen captures over 15 million calls on nodes of 8 GiB, upkeep took more of the cores than answers did, and new calls showed after three minutes or more. [The journal](../where-the-time-goes.md#on-200-machines-again) has the figures.

**Cause.** Not isolated. A node evicted 300 circuits and built 378 in a quarter of an hour. By reading, one that a scenario has missed displaces any that has been idle for 30 s, whatever either costs to build or spares. Builds and refreshes have one share of the cores, and no order within it.

**Fix.** None has been tried. A circuit should be built only once the scans that it would have spared have cost as much as its building and that of what it displaces. Refreshes should go before builds.

**Test.** `python -m scale.hour run`, at that size. No script shows it on one machine yet.
