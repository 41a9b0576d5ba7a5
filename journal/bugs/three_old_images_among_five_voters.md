# Three old images among five voters can start an old catalog

State: inherent
Class: lost
Found by: the proof of [a cold start](../cold-start.md)

**How it showed.** It follows from the proof. Two voters go down, images are taken of the other three, and the cluster goes on with successors. Later the three start on those images, beside the two, while every node that knows of the later
changes is away. The catalog starts as it was.

**Cause.** All five disks are byte for byte what a power cut at the time of the images would have left.

**Fix.** None can be had from those disks: whatever refuses this start refuses every unaided one. Any running node that has seen a later change stops the old catalog.

**Way round.** Empty a node's disk rather than restore its image, or start all nodes together.

**Test.** `cluster/src/voters/histories.rs` holds the proof to two old images.
