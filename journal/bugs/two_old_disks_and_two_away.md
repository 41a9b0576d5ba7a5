# Two old disks and a laggard forget a load while the two voters that have it are away

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** The three resumed after 20 s, and the logs of the two were discarded when they returned.

**Cause.** Three voters beside two silent ones always resumed.

**Fix.** At first a log was taken for old if its folder had another time of birth than the voter had noted, or if it ended over 100 entries before the
best. [Images of a device show neither](two_old_images_answer_the_old_way.md), so voters now resume [only on proof](../cold-start.md).

**Test.** `three_voters_resume_only_if_two_have_run_throughout`, and `an_old_catalog_gives_way_to_a_witness`.

**Cost.** Three voters that have restarted wait for a fourth, or for the operator.
