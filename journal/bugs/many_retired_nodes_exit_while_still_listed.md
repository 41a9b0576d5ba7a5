# When many nodes retired together, the last exited while they were still listed

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** Of 80, some 25 gave up waiting after a minute.

**Cause.** The controller struck off one a second, and a node waited for 60 s at most.

**Fix.** It strikes off 40 in a round, and a node waits for as long as the catalog answers.

**Test.** `many_nodes_are_struck_off_together` in `cluster/src/simulation/keeping.rs`.

**Cost.** None.
