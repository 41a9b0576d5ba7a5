# A node that reached only the catalog kept its shards and was given more, whose copies it could never fetch

State: mended
Class: lost
Found by: a second reader

**How it showed.** On seven nodes, a firewall dropped all calls between one node and the others, but none to etcd. Another node was lost. Some of its
shards went to the first, and 130 s later three files still had two copies, beside five nodes with room. If the first node's voter led the catalog,
the lost voter was not replaced either.

**Cause.** Its lease was renewed and its disk worked, so it counted as well. And only a holder fetches the copies that it owes.

**Fix.** The watchdog also calls a node unsteady once most of the other nodes of its group that are up have been silent to it for 20 s. It then becomes
ailing like any other, and so only if three well nodes are left: when all links are cut, nothing moves. A node that reaches half of its group
or more keeps its shards, even if both other holders of one are among the rest. `under_replicated` then stays above 0 until a link is mended.
A node that finds itself cut off [from three or more](sound_node_hands_the_lead_to_a_stalled_one.md) also hands the catalog's lead over, once, as one that limps does.

**Test.** `nodes_that_reach_only_the_catalog_are_not_left_with_the_shards_of_a_lost_one` in `cluster/src/simulation/keeping.rs`, and
`no_shard_moves_for_a_few_cut_links_nor_when_all_are_cut` beside it.

**Cost.** A partition that spares the catalog and lasts about a minute now moves the shards of its smaller side, and their votes if other nodes are free, as any other partition does.
