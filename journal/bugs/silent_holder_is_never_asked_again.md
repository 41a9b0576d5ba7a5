# A holder that fell silent and then lost its connection is not asked again

State: mended
Class: faults
Found by: the promise check

**How it showed.** On 60 nodes that shared 32 cores, reads got `shard … is unreachable` after all of their
`unreachable_timeout`, though the holders were answering others by then. The simulation gives the same error when the
coordinator's links to a group are cut for 40 s and mended, 20 s before the timeout. That it is the cause on those 60
nodes is inferred.

**Cause.** A silent node is left out of the further attempts, since its request is still out. It stayed left out after
that request had ended with its connection, or been declined. Once three holders and two neighbours had gone so, the
gather waited with nobody to ask.

**Fix.** Such a node is asked again once it is heard from, if nobody else is left (`forgive_silence` in
`cluster/src/gather/cover.rs`).

**Test.** `simulation::stranded::holders_whose_connections_broke_are_asked_again_when_they_are_back`.

**Cost.** None.
