# Writes are slow beside a node that loses only a few packets, or has a slow link

State: open
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** Beside such a node a client got 12 commits in 30 s. Beside one that lost more, and so stepped aside, it got a hundred.

**Cause.** A link is [lossy](writes_crawl_beside_a_lossy_zone.md) only if a quarter of its answers come 180 ms later than its best. That also misses a link that has always been slow, one with little bandwidth, and most single lossy links, since a node watches four.

**Fix.** None was tried. A lower mark would take the hiccups of a busy machine for a loss. The kernel's count of packets sent again could tell them apart.

**Way round.** Mend the network, or stop that node.

**Test.** `bugs/long/faults/writes_crawl_beside_a_mild_loss.py`.

**Cost.** None.
