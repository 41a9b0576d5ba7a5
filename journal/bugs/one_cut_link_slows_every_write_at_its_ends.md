# One cut link makes every write at one of its ends take 7 to 17 s

State: mended
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** Both nodes stayed up, and the writes stayed slow for as long as the cut lasted. In the simulation, which has no voters to wait for, one took 14 s.

**Cause.** The far end keeps its lease, so each of a write's two notices waited for its heartbeats. Each look for copies waited for its silence. If it voted, the write also [waited for its etcd](every_write_waits_for_a_voter_whose_port_is_closed.md).

**Fix.** A node that is up but has fallen silent to this one is also asked through two neighbours, as it always was among over 72 nodes (`ask_nearby` in `transport/broadcast.rs`). It still confirms each notice itself.

**Test.** `no_write_waits_for_a_node_behind_a_cut_link_and_neither_end_steps_aside` in `simulation/stepping_aside.rs`.

**Cost.** For the seconds until a dead node is marked down, each small request to it is sent three times.
