# A load from several files waited for another node's stalled disk, if others committed meanwhile

State: mended
Class: faults
Found by: the promise check

**How it showed.** Seed 41007 of the promise check, in `stalled_disk`. A `COPY` from eight files, on a sound node, began
2.4 s after another node's disk froze, and had no reply in 60 s. Nothing was lost or wrong. Version 0.2.2 has it too.

**Cause.** A load's exchange ends only when one of its nodes is silent, and any reply counted as a sign of life. A node
whose disk has stalled answers no ping, but it does answer the notice of each commit.

**Fix.** The reply to a notice no longer counts (`Peers::call`). On six nodes, beside a writer, such a load had been
cancelled after 40 s, and now took 22 s.

**Test.** `simulation::reading::a_stalled_node_is_silent_though_it_takes_notices`.

**Cost.** A few more pings.
