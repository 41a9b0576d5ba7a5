# Two old disks and a laggard forget a load while the two voters that have it are away

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** The three resumed after 20 s, and the logs of the two were discarded when they returned.

**Cause.** Three voters beside two silent ones always resumed.

**Fix.** They do not if the silent, the wiped and those that may be old are four together. A log may be old if its folder is a copy (the
file system gives it another time of birth than the voter noted), or if it ends over 100 entries before the best. Nor do they resume behind
any node's mark.

What is left cannot be told apart. Let C be down, and take images of the block devices of A and B. In one history the power fails at that
instant, and D and E never return. In the other A, B, D and E first acknowledge a write, and then A and B get their images back. A, B and C
have the same bytes in both, and hear from nobody else. The first is two losses and must resume, so the second does too, and answers without
the write until a node that saw it is heard. On five nodes it acknowledges nothing meanwhile. When D or E returns, the three stop for good,
nothing of the true logs is discarded, and the operator is told to run `whatif cluster recover`.

**Test.** `beside_two_silent_voters_one_disk_may_be_old_but_not_two`, and `an_old_catalog_gives_way_to_a_witness`.

**Cost.** Three voters beside two silent ones wait for a fourth, or for the operator, if two of them stopped long before the third or were
moved to other disks.
