# Two old images and two voters that were down while a node was added answer without an acknowledged load

State: mended
Class: wrong
Found by: a tester who had not written the code

**How it showed.** C and D of five nodes go down, F is added, and a load is acknowledged. After a power cut E and F stay off, and A and B are put back
from before. The four lack the load, and acknowledge writes. When E and F return all stop, and an operator must give up one side's writes.

**Cause.** The four have the same bytes as after a power cut that ruined E's disk.

**Fix.** After a power cut [every voter must be there](../cold-start.md), or an operator recovers.

**Test.** `resume::four_voters_resume_only_if_three_have_run_throughout`, `bugs/mended/clusters/old_images_beside_voters_that_were_replaced.py`.
