# Who answers for a lost node's shards

## The problem

After a rack's loss on 200 machines, a tenth of the programs were in time, though the mean machine was idle for 38% of the time. One machine was last in 15% of the statements, and took 15 times the median's time.

## The causes

By reading `placement/balance.rs`, and borne out on 24 machines ([where the time goes](where-the-time-goes.md)):

1. **The work moved twice.** While a node was down, its shards' second holders answered and built circuits. After 22 s it was lost, and each empty first place went to the least loaded node *that had no copy*.
   On 24 machines, 17 of 21 nodes then changed how many shards they led.
2. **Those new first holders declined until repair had reached them.** The second holders answered on, but now as stand-ins, whose circuits count as unwanted and are not built. On 200 machines repair took four minutes.
3. **Second holders were whoever the hash had picked,** so one node could get three further shards beside its four.

## The options

| Option | Why not, or why |
|---|---|
| Let a stand-in build circuits | A node cannot tell a holder that declines from one that lags, and hedges would have every node build for twice its shards. |
| Choose second holders so that a zone's are all different | It moves data in every cluster that exists. |
| Promote a survivor, and level as before | Levelling still picks nodes without a copy, and drops the survivor's. Not built. |
| **Promote a survivor, and level along chains of hand-overs** | Chosen. It moves no data. A chain takes as few shards as it can from nodes that led them before, since such a node must build all its circuits again. |

While a node is only down, the controller also swaps a shard's second and third holder where that evens the work. The loss then mostly keeps that choice.

## What it gains

From the map alone, after the loss of one zone (`a_racks_work_stays_with_nodes_that_have_its_shards`). Every node led four shards before.

| Nodes; zones | The most that one node answers for: at once | … once the controller knows | … after the loss | First holders without a copy | Shards that move a second time |
|---|--:|--:|--:|--:|--:|
| 24; 8 | 6 | 5 | 5 | 0 of 12 | 0 |
| 200; 8 | 7 | 6 | 5 | 0 of 100 | 7 |
| 1,000; 25 | 6 | 6 | 5 | 0 of 160 | 2 |

Before, every lost shard's first place was filled by a node without a copy, unless levelling happened to trade it.

## A wrong guess

We took the missing circuits for the main cost. On 24 machines they are not: a taker had them within 20 s, and **copying** took 11 to 20 points of the cores, on threads that no priority holds back.
About 210 MB a node are copied to substitutes while the rack is only down, and 390 MB after it is lost, to other nodes.

## What is left

- To give substitutes' copies to the nodes that would become the holders would save about a third of the copying. Not built.
- Repair ended after 90 s of the 300 that are allowed on 24 machines, so it could go at a third of its pace. It was left, since 200 machines had needed 240 s, for a reason that is not known.
- A node that joins still becomes a first holder before it has the data.
