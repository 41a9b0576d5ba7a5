# Two old images of disks and a laggard answer without an acknowledged load while the other two voters are away

State: open
Class: wrong
Found by: not recorded

**How it showed.** On five nodes, the three counted 1 row of 1,001.

**Cause.** An old disk is known by its folder's time of birth, or by a log far behind the best. An image of a block device
shows neither.

**Fix.** None, short of refusing to resume after any two losses. `two_old_disks_and_two_away` mends the case of copied
folders, and shows why this one cannot be told from a power cut.

A second reader tried to get round that by having the voters note that one of them is away before they acknowledge a write, so that the
laggard never resumes with only two others. That fails, because the images can be from the instant at which the laggard stopped, before any note.
Clocks fail too: the power may have been off for just as long. All evidence of the write is on the four disks that had it, so only a write that waits
for all five voters would leave any, and writes must go on with one node down.

**Test.** `bugs/open/wrong/two_old_images_answer_the_old_way.py`.

**Cost.** None.
