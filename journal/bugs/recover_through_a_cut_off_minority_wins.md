# `whatif cluster recover` through a minority that is merely cut off takes back what the living majority acknowledged

State: mended
Class: lost
Found by: not recorded

**How it showed.** Two voters of seven nodes were cut off and recovered. The other five acknowledged a row, and served the
table without it once the cut had healed.

**Cause.** A voter yields to a higher epoch, even if it has seen changes after the log from which that epoch began. Nothing
can check that the others are off, as docs/operating.md asks.

**Fix.** An epoch records how far it *settles* each earlier one: as far as its log reaches, or as the nodes that answered had told. A node with
a mark beyond that does not yield. While the two sides are in touch, the voters of both stop and keep their logs (`voters/dispute.rs`). A second
recovery goes on from the side that has acknowledged changes, and if both may have, the operator must name the other with `--give-up`.
Each transaction also requires that its etcd has no later epoch than the node has accepted, since a voter that the majority still counts on
may be the one that was recovered from.

While the cut lasts, the recovered side answers without the majority's writes. It cannot tell them from lost voters, and was told to go on.

**Test.** The tests of `voters/dispute.rs`, and `bugs/mended/clusters/recover_through_a_cut_off_minority_wins.py`.

**Cost.** One node that returns with changes which a recovery has overlooked stops the cluster, until it is stopped or the command is run
again. Each transaction has one more condition. A new flag, and a message that earlier versions refuse: upgrade every node before a recovery.
