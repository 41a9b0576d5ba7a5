# Two old images of disks and a laggard answer without an acknowledged load while the other two voters are away

State: open
Class: wrong

**How it showed.** On five nodes, the three counted 1 row of 1,001.

**Cause.** An old disk is known by its folder's time of birth, or by a log far behind the best. An image of a block device
shows neither.

**Fix.** None, short of refusing to resume after any two losses. `two_old_disks_and_two_away` mends the case of copied
folders, and shows why this one cannot be told from a power cut.

**Test.** `bugs/open/wrong/two_old_images_answer_the_old_way.py`.

**Cost.** None.
