# An empty node at a former voter's address joined that cluster, whatever its seeds

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A node of three was emptied, and started for a new cluster with the same credentials and another seed. It served the old
cluster's tables before that seed had started. The seed then followed it, so that what was written to the new cluster went into the old.

**Cause.** The node ignored what callers with other seeds told it, but reported that it could take a vote. Their leader then asked it to.

**Fix.** It tells a caller that it cannot, unless they share a seed or its own seeds have told it of that catalog (`voters/strangers.rs`).
Clusters that share both credentials and a seed still cannot be told apart by an empty node.

**Test.** `an_empty_node_takes_a_vote_only_in_a_catalog_that_its_seeds_lead_to`, there.

**Cost.** An emptied voter that shares no seed with the others now waits for one of its own to answer, as any other node does.
If none ever does, as when it lists only itself, it waits until it is given the cluster's seeds. It used to be taken back, but to the node the two cases look alike.
