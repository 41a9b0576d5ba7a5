# If a firewall closes only a voter's client port, every write takes ten seconds, and health is well

State: mended
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** On six nodes, the port after one voter's `--peer` was closed to the others. It kept its seat beside a spare node. With both of etcd's ports closed, the vote moves.

**Cause.** `Supervisor::sight` takes a node's word that its voter works, while `is_at_strength` asks each etcd itself.

**Fix.** Such a voter does vote, so it keeps its seat. A writer that gets no answer from it [asks it through other nodes](../who-can-do-the-job.md).

**Test.** `no_write_waits_for_voters_behind_closed_ports_or_cut_links` in `simulation/voting.rs`. `bugs/timed/every_write_waits_for_a_voter_whose_port_is_closed.py` has real processes.

**Cost.** A voter that takes over 150 ms gets up to five more reads for each look at the voters.
