# A load from several files waits for another node's stalled disk, if others commit meanwhile

State: open
Class: faults

**How it showed.** Seed 41007, in `stalled_disk`. A `COPY` from eight files, on a sound node, began 2.4 s after another
node's disk froze, and had no reply in 60 s. Nothing was lost or wrong. Version 0.2.2 has it too.

**Cause.** A load's exchange ends only when one of its nodes is silent, and `Peers::silence` takes any reply for a sign of
life. A node whose disk has stalled answers no ping, but it does answer the notice of each commit. So while the load's
node commits other writes, it never finds the stalled one silent.

**Fix.** None was built: the last runs of the check found it. `statement_timeout` ends the wait.

**Test.** `bugs/open/faults/load_from_files_waits_for_a_stalled_disk.py`. Its load is cancelled after 40 s. Without
its other writer, the same load succeeds in 18 s.

**Cost.** None.
