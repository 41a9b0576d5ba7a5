# If a firewall closes only a voter's client port, every write takes ten seconds, and health is well

State: open
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** On six nodes, the port after one voter's `--peer` was closed to the others. It kept its seat beside a spare node. With both of etcd's ports closed, the vote moves.

**Cause.** `Supervisor::sight` takes a node's word that its voter works, while `is_at_strength` asks each etcd itself.

**Fix.** None tried. The leader should also ask each voter's etcd, without replacing those that are only slow.

**Way round.** Open the port, or stop that node.

**Test.** `bugs/open/faults/every_write_waits_for_a_voter_whose_port_is_closed.py`.

**Cost.** None.
