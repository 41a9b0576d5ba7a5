# A scenario that takes seconds waits more than 2 s longer when nodes are lost

State: inherent
Class: faults
Found by: not recorded

**How it showed.** One that keeps five nodes of one core busy for some seconds takes about twice as long if two are paused near its end.

**Cause.** The shares of the lost nodes are computed again, by those that are left.

**Fix.** None is possible for every length, short of making the healthy cluster slower. Take a scenario whose work would keep n nodes busy for t seconds, and lose two as it
begins. The others need t × n / (n − 2), even if they notice at once and repeat nothing. On five nodes that is over t + 2 s for any t above 3 s. So the bound holds only if
the healthy cluster takes at least t × n / (n − 2) − 2 s, as when it leaves two nodes' worth of cores idle, or computes every share on all three holders. Either keeps the promise's
words by making every analyst wait longer with all nodes up, and none less with two down.

What can be bounded is: a fault is noticed in half a second, and a shuffle loses one round
([large_scenario_waits_for_two_paused_nodes](large_scenario_waits_for_two_paused_nodes.md)). A gather still loses all that the node had done in that stage. Gathering in rounds
would make a late loss cheaper, but not an early one, so the exception would stay. It has not been tried.

**Test.** `bugs/long/faults/long_scenario_redoes_a_lost_nodes_share.py`.

**Cost.** None.
