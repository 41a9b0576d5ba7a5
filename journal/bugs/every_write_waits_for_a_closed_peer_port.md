# If a firewall closes one node's `--peer` port, every write on the others takes over ten seconds

State: open
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** One node of six took no calls, but could make them. After 100 s each insert on another still took 10 to 20 s, and its log said nothing of its neighbours.

**Likely cause.** It keeps getting a lease, and no node can bring it a notice. Its watchdog judges only the calls that it makes itself, so it never steps aside.

**Fix.** None was tried. The neighbours' answers to its calls could tell it that they do not reach it.

**Way round.** Open the port, or stop that node.

**Test.** `bugs/open/faults/every_write_waits_for_a_closed_peer_port.py`.

**Cost.** None.
