# Three voters of five on old images of their disks start an old catalog, and answer without an acknowledged load

State: mended
Class: lost
Found by: a tester (a model) of durability

**How it showed.** Images were taken of a cluster of three, which then grew to five and took a load. After a power cut the three started on those images while the other two were off. They counted 1 row of 1,001, and took writes.

**Cause.** `cluster/src/voters/proof.rs`: every voter that the images know of is there, and that passes for proof.

**Fix.** [No rule can tell this](../cold-start.md#small-clusters) from a small cluster's restart, so the exception for three voters or fewer is gone. Such a start waits for `whatif cluster recover`, which `cluster up` gives where it knows all nodes.

**Test.** `voters/histories.rs`, which no longer excuses three voters, and `whatif/tests/it/cold_starts.rs`.

**Cost.** One command after each cold start of four nodes or fewer, and after a restart of two of three voters at once.
