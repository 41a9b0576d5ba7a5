# Two images from when the cluster had three nodes answer without an acknowledged load

State: mended
Class: wrong
Found by: a tester who had not written the code

**How it showed.** Three nodes grew to five, with none down. After a power cut two started on images from before that, and gave the old count after 28 s.

**Cause.** By their own disks they were two of three, and the [proof](../cold-start.md) allowed for only one image at that size.

**Fix.** After a power cut all three voters must be there.

**Test.** `resume::two_that_remember_three_nodes_may_be_on_images_from_before_there_were_five`, `bugs/mended/clusters/two_images_from_before_the_cluster_grew.py`.

**Cost.** On three or four nodes, a power cut that ruins a voter's disk takes `whatif cluster recover`.
