# Three voters of five on old images of their disks start an old catalog, and answer without an acknowledged load

State: open
Class: lost
Found by: a tester (a model) of durability

**How it showed.** Images were taken of a cluster of three, which then grew to five and took a load. After a power cut the three started on those images while the other two were off. They counted 1 row of 1,001, and took writes. This is E3 of [the promises](../../promises/list.md).

**Cause.** Probably `cluster/src/voters/resume.rs`: every voter that the images know of is there, and that passes for proof.

**Fix.** None yet. [The journal](../cold-start.md#what-stays) argues that no rule can tell this from a small cluster's restart, so only an operator's step at each such start would do.

**Way round.** Give a node an empty disk, or restore its image only while the others run.

**Test.** `bugs/open/lost/three_old_images_start_an_old_catalog.py`.

**Cost.** None.
