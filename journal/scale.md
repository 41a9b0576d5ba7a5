# Scale

What stood in the way between one node and many, in the order in which it was met. The figures that came of it are in
[docs/scale.md](../docs/scale.md), and the tree's shape and hedging in [gather.md](gather.md). All machines had one
core and 4 GiB, and 15 million calls each. Most comparisons here are single runs, since a minute of 200 machines is dear.

## 1. Merging a level on one node

The first capture on 200 machines ran out of memory: every placement group's share of a level that was to be merged lay
on the coordinator at once. Its other way, a shuffle, failed with `WI002` while 200 nodes opened 199 connections each.
Outputs are now combined as they arrive, and a level that is known to merge into few terms is never shuffled (73ea8f2).
That made `revenue` possible, in 52 s.

**Wrong guess:** that the rest was the coordinator's fan-in. Branch relays and compression (97bb8c6, 8c91e53) left it at 56 s.
The time went into work on *every* node, and into stages that ran one after another (`capture.md`). It is 10 s now.

## 2. Voters that also held shards

At 200 nodes the five voters were at 64% to 99% of their core while the median node was at 33%, and every answer that
needed their shards waited for them. From 100 nodes on, voters hold no shards (7e3f2f7).

## 3. Hedging that fed itself

Forty full scans at once took up to 34 s on 200 machines, and 2.9 s on 12. See [gather.md](gather.md).

## 4. A search that asked everyone

With 1,000 processes on one machine, which they starved, the median node had **890 open files** after one capture, and
the catalog stayed unreachable for minutes. Three things grew with the square of the nodes, or fed themselves:

- Every node wants a new capture's manifest and merged levels at once. If their three holders were slow to answer, it
  took the segment for lost and asked everyone, directly if the relays were slow too. It now asks everyone only if a
  holder has *said* that it lacks the segment, or none is up.
- Links were never closed. One that is unused for a minute or two now is.
- A call to the catalog was sent again every 400 ms, so by our reckoning a slow catalog got a dozen times its load. That wait now grows
  with the cluster, and there are half as many heartbeats.

After that (be44088), 1,000 processes on 11 machines, with each voter alone on one core:

| | |
|---|---|
| Founding | 85 s |
| Open files: median; a coordinator of writes; a voter | 115; 314; 310 to 486 |
| An idle node, on average | 0.06% to 0.15% of a core |
| A voter's machine, idle | 19% to 40% of its core |
| A scenario on all 4,000 shards, with little data | 44 ms at the median |
| Two voters destroyed, among 2,059 requests | none refused, the longest 84 ms, five voters again by the end |

## 5. Copies before analysts

With a capture being made, a scan that needed 60 ms of CPU took up to 2 s on 60 machines. Lanes ranked the *computing*,
but a capture's copies went through the network's threads, the disk's and the kernel, all at full priority and above the
scans. Reading and writing a chunk now happens at the lowest priority, which paces the whole copy, and scans went from
niceness 6 to 3 (52d0017). A working day with a burst every 5 s, 80 s each:

| | Before | After |
|---|--:|--:|
| Everyday scenarios, p99 of about 800 | 281 ms | 48 ms |
| The others, longest of about 150 | 846 ms | 295 ms |

The second run also had the evaluator's gains of eee3afd, which cannot explain the first row. A node could still have 96
chunks in flight. With that cut to one, the everyday p99 at 300 requests a second went from 36 ms to 31; we kept two
(76b794c). Keeping freed memory (`MIMALLOC_PURGE_DELAY=-1`) changed nothing, though we had blamed page faults.

## 6. What is left of the everyday tail is not ours

A process that only sleeps and looks at the clock lost 20 to 47 ms about once a second while a capture was being made.
`perf` found samples for an eighth of that time: the whole virtual machine stood still. Probably its host holds it to one
core's worth, disk and network emulation included. An everyday scenario takes 2 to 5 ms, so its p99 is those stalls.
Leaving a third of the core idle during a capture might avoid them, at a third of the capture's speed. It was not tried.

## 7. The load driver

Senders of different sizes stopped at about 7,500 requests a second while the nodes were nearly idle, and we
blamed their network. The driver freed each answer while it held a lock. Two senders now reach 24,500.

## 8. Machines of one kind are not of one speed

On 12 machines the same share of one capture took from 2.9 to 8.0 CPU-seconds, and everything waits for the slowest. Slow nodes now hand
work to their shards' second holders ([placement.md](placement.md#levelling-work)).

**Wrong guess:** that this, and scans that are 40% cheaper on a quiet core, would bring forty full scans under 2 s. On the next 200 machines
they took 3.4 s, and each cost a node 44 ms of CPU where it had cost 40. Those machines were slower at everything, but we had not put
the older commit on them, so we do not know what the two changes gained there. Nor was a node profiled. Both should come first next time.

## The run on 1,000 machines did not happen

We grew the 200 machines by 794 in one step, with the baseline's and the hot key's runs still under way on the first 200.
The new machines did not come up in 28 minutes, and all were taken away, with those two results on them. Results should
have been collected first, and the cluster grown by a few hundred at a time.

## What would break first at 10,000 nodes

On paper, in the order in which we expect it:

1. **Scenarios that fan out.** Each costs *every* node 5 to 30 ms, however many there are, so the cluster serves about a
   hundred a second at any size. A sixth of Larkspur's mix fans out: 400 analysts use 7% of each core for it, and 4,000
   would use 70%, with the tail that goes with that. More nodes do not help. Fewer calls a node, more merged levels, or an index from a
   listed customer to its shard would.
2. **Manifests.** They list every segment, and every node keeps every manifest, so the cluster's memory for them grows
   with the square of the nodes: about 1 MB a capture and node for each 1,000 nodes, so 10 MB at 10,000, decoded on the
   thread that serves scenarios. They would have to be split by branch.
3. **The catalog.** Holding it to 100 calls a second means a heartbeat every 100 s and a lease of 200. A dead node would hold
   up writes, and its own repair, for minutes. Beats would have to be batched by placement group. The map is one value of about 70
   bytes a node, which every node reads at each change; at 20,000 nodes it passes etcd's limit.
4. **The slowest machine.** A capture waits for it, and with 10,000 some are always failing.
5. **The tree** holds: 28 branches of 28 placement groups, and about 120 warm links a node.

Shuffles are at their limit already: on 200 machines one needed four attempts.
