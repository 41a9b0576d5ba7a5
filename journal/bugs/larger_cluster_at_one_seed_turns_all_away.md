# A larger cluster at one seed's address had every node of a sound cluster exit

State: mended
Class: faults
Found by: not recorded

**How it showed.** Three nodes were stopped, and the address of one passed to a voter of another cluster with the same credentials. The other
two then exited at each start, and said that their folders were another cluster's and should be put away. From reading, running voters stopped likewise.

**Cause.** One stranger counted for all the voters of its catalog, so that a node on the wrong folder need not meet them all.

**Fix.** It does so only if strangers have most of the node's other seeds (`voters/strangers.rs`). Those that were met count as before, and
running voters call on all their seeds, so one that has founded a cluster of its own still gives way.

**Test.** `a_larger_cluster_displaces_none_until_it_has_most_of_its_seeds`, there.

**Cost.** A node on the wrong folder that meets only one of several seeds waits until it has met more, and only then exits.
