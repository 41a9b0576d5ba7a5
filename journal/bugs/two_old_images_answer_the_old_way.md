# Two old images of disks and a laggard answer without an acknowledged load while the other two voters are away

State: mended
Class: wrong
Found by: not recorded

**How it showed.** On five nodes, the three counted 1 row of 1,001.

**Cause.** An old disk was known by its folder's time of birth, or by a log far behind the best. An image of a block device
shows neither.

**Fix.** Voters resume unaided [only on proof](../cold-start.md), and otherwise name `whatif cluster recover`. Both guesses are gone.

It would not help to have the voters note that one of them is away before they acknowledge a write: the images can be from before any note.
Clocks fail too, since the power may have been off for just as long.

**Test.** `etcd::histories`, `asking::a_power_cut_that_ruins_two_of_five_disks_takes_an_operator_and_loses_nothing`,
`bugs/mended/clusters/two_old_images_answer_the_old_way.py`, and on seven nodes `bugs/mended/clusters/old_images_outvote_their_successors.py`.

**Cost.** An operator's step, if a voter does not come through a power cut.
