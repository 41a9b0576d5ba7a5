# Writes crawl while the links between two zones of three lose packets, or a node loses only a few

State: open
Class: faults
Found by: a tester (a model) of the mends of the cluster

**How it showed.** At 30% loss, a client in one of the two zones got one to three commits in 30 s. Beside one lossy node it got a hundred. Beside a node with a milder loss, which stays below the mark of a quarter of late answers, it got 12.

**Cause.** A node [steps aside](writes_crawl_beside_a_lossy_zone.md) only if the fault is plainly its own. Here neither end is more to blame, and both cannot go.

**Fix.** None yet. Heartbeats could name the lossy links, and the controller choose one end. The tester's other case, a lossy node in a cluster of two zones, is mended: a node now watches its own zone too.

**Way round.** Stop one of the two zones.

**Test.** `bugs/open/faults/writes_crawl_between_two_lossy_zones.py`.

**Cost.** None.
