# Founding, moving, and who sends a request

**The problem.** Two ways to lose data had been proved impossible to mend: [a wiped only seed](bugs/only_seed_founds_anew_while_all_are_off.md)
and [a backup that joins](bugs/copies_with_the_originals_seeds_take_its_rows.md). Both proofs show two histories with the same bytes, and both
assume that nobody may be asked. The operator knows which history it is. [The cold start](cold-start.md) is the third such case.

## Founding

| Option | |
|---|---|
| A flag on the node | A command line is used again, also after the disk is lost. |
| `init` for every cluster | One step more for all, though three empty founders are past the losses that are promised. |
| **`init` for fewer than three founders** | Chosen. The order lives only while the command waits. It holds with `--etcd` too, where etcd's disk and the node's are the two. |

A node's SQL port opens only when it serves, and scripts rely on that. A node that has waited 6 s for `init` opens it all the same, to refuse
each client with the command, since a new user sees psql's error sooner than a log. A node that waits for `recover` does not: it may be behind a load balancer.

## Moving

A folder at a new address exits unless `--moved-from` names the old one. To wait instead would have hidden the message, and nothing but a restart can help.
With the flag it waits until its former self's heartbeat has stood still for a lease, 7 s. The map's `down` would be quicker, but if all nodes
on an operator's etcd move, no controller is left to write that.

## Senders

A notice was believed if its sender's address was in the map, so [a drill at a dead node's address](bugs/etcd_drill_at_a_dead_nodes_address.md) was too.

| Option | Catalog calls for a node that hears from 1,000 | |
|---|--:|---|
| Read the sender's heartbeat at each request | one a request | |
| Once for each sender | 1,000 | A million for the cluster, on a budget of 100 a second. |
| Incarnations in the map | 0 | Every restart would change the map, which every node rereads and repairs by. |
| **Sixteen single looks, then all heartbeats at once** | 17 | Chosen. A restart costs each of its peers one small read. |

While the catalog is away a new sender cannot be checked. Its first request waits 200 ms, and then all but notices are served: files go by
their content, so nothing else can change an answer. A notice is declined, which its sender takes for a lost message.
The voters' own messages and the streams of a shuffle name no sender. The first must work without a catalog, and the second answer only their caller.
