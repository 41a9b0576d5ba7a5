# A load was acknowledged with all its copies on nodes that were exiting

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** A writer with an old map sent its file to three nodes that had already found themselves drained.

**Cause.** A retiring node went on taking copies, and a commit counted them.

**Fix.** A node declines copies from the moment that it knows that it retires, and looks again after storing one. It is drained only when a later listing of its disk has three copies elsewhere. No commit counts a retiring node.

**Test.** `a_retiring_node_takes_no_copy` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.
