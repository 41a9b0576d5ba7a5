# Overload alone takes the answers a second to near nothing

State: open
Class: faults
Found by: stress on one machine

**How it showed.** Twelve nodes on two cores answer 13 scans a second for 4 analysts, and 1.5 for 720. Nine in ten statements then get `WI002`, though all nodes run.
An answer costs 13 times the processor time or more. None was wrong.

**Cause.** By reading: a peer that takes 300 ms over a ping counts as silent. Its shards are then asked of the other holders and of neighbours too, while the first request
stays out, and again every 100 ms (`gather/cover.rs`). Nothing bounds that across statements, and nothing is shed before 4,096 jobs wait.

**Fix.** None yet. [collapse.md](../collapse.md) says what must change.

**Test.** `bugs/open/faults/overload_takes_busy_nodes_for_dead.py`.

**Cost.** None.
