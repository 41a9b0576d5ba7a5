# Every write waits for four or more nodes behind one firewall

State: open
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** Four of nine nodes took only each other's calls. Each insert on the other five took 13 s.

**Cause.** A node [steps aside](every_write_waits_for_two_nodes_behind_one_firewall.md) only if more of its four neighbours cannot call it than there are nodes that do.

**Fix.** None was tried for so many. The count of callers cannot simply go: three nodes that can make no calls would then have all the others step aside in turn. A node would have to ask its whole group.
Even then, four nodes that take no calls from five look just like five that can make none to four. So the smaller part would have to step aside, with a rule for ties, and by a count that does not change as its fellows
are marked down. That is a new agreement among the nodes, whose mistakes take sound nodes out of service. The fault itself loses nothing, and ends when the ports are opened.

**Way round.** Open the ports, or stop those nodes.

**Test.** `bugs/long/faults/every_write_waits_for_four_nodes_behind_one_firewall.py`.

**Cost.** None.
