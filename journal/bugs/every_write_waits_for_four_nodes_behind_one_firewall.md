# Every write waits for four or more nodes behind one firewall

State: open
Class: faults
Found by: a tester (a model) of the fixes

**How it showed.** Four of nine nodes took only each other's calls. Each insert on the other five took 13 s.

**Cause.** A node [steps aside](every_write_waits_for_two_nodes_behind_one_firewall.md) only if more of its four neighbours cannot call it than there are nodes that do.

**Fix.** None was tried for so many. The count of callers cannot simply go: three nodes that can make no calls would then have all the others step aside in turn. A node would have to ask its whole group.

**Way round.** Open the ports, or stop those nodes.

**Test.** `bugs/open/faults/every_write_waits_for_four_nodes_behind_one_firewall.py`.

**Cost.** None.
