# Once every seed has been retired, a new node with the same `--seeds` never joins

State: open
Class: faults

Found by: a tester

**How it showed.** Each of three nodes was replaced in turn. A further node at a new address then waited for ever, and nothing said why.

**Cause.** An empty node knows only its seeds, and the cluster does not know the node's address. Neither can call the other.

**Fix.** None. The node now logs after 12 s that it needs a living node among its seeds, and with one it joins. To keep the promise, the cluster would have to refuse to retire its
last seed, which would stop a renewal of machines that works today. That was not tried.
Nor was having `whatif cluster retire` leave living addresses in the credentials folder. Each machine has its own copy of that, and two clusters may share one, so a node could join the wrong cluster.

**Test.** `bugs/open/faults/no_node_joins_once_the_seeds_are_retired.py`.

**Cost.** None.
