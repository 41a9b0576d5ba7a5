# After a power cut that one voter does not survive, the cluster waits for an operator

State: inherent
Class: faults
Found by: not recorded

**How it showed.** Four of five nodes come back on their own disks, and serve nothing. So it is if a third voter restarts while two are missing (E44).

**Cause.** It is the price of [an earlier fix](two_old_images_answer_the_old_way.md): a catalog starts by itself only on proof that it is current, even if two disks are old images.

**Fix.** None is known that keeps that promise. [The journal](../cold-start.md) has the options.

**Way round.** Run `whatif cluster recover`, which loses nothing.

**Test.** `bugs/long/faults/power_cut_without_one_voter_takes_an_operator.py`.

**Cost.** None.
