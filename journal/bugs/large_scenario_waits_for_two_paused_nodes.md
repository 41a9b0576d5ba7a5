# A scenario that is too large to be gathered can wait more than 2 s longer when nodes fall silent or a link is cut

State: open
Class: faults

**How it showed.** One that takes under a second took ten, with two nodes paused during it.

**Cause.** A shuffle begins again from nothing for each lost node, and its third attempt waited 3 s for each silent one.
A cut link between two other nodes is noticed only when their connection times out.

**Fix.** In part: the third attempt is now as hasty as the first two. Still, each loss costs the work done so far, so a
shuffle of over a second can pass the bound. That needs attempts that keep what the living nodes have done, and a watch
on the links while an attempt runs. Neither has been tried.

**Test.** `bugs/open/faults/large_scenario_waits_for_two_paused_nodes.py`, whose pauses often miss the shuffle.

**Cost.** None.
