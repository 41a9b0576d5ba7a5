# Overload alone takes the answers a second to near nothing

State: mended
Class: faults
Found by: stress on one machine

**How it showed.** Twelve nodes on two cores answer 13 scans a second for 4 analysts, and 1.5 for 720. Nine in ten statements then get `WI002`, though all nodes run.
An answer costs 13 times the processor time or more. None was wrong.

**Cause.** By reading: a peer that takes 300 ms over a ping counts as silent. Its shards are then asked of the other holders and of neighbours too, while the first request
stays out, and again every 100 ms (`gather/cover.rs`). Nothing bounds that across statements, and nothing is shed before 4,096 jobs wait.

**Fix.** Repeats have a budget, a node that is late suspects nobody, and a crowd is refused at the door. See [overload.md](../overload.md).

**Test.** `simulation::overload` and `simulation::shedding`. `bugs/timed/overload_takes_busy_nodes_for_dead.py` needs cores enough for its voters.

**Cost.** Under overload, reads get `53000`.
