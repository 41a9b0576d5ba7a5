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

Shuffles are at their limit already: on 200 machines, where it makes 39,800 TLS connections at once, a small one took 11 s and four attempts. Under faults they were checked on 26 nodes.

## Version 0.2 on 200 machines

[docs/scale.md](../docs/scale.md) has the figures. The script ran first on twelve machines, and then unchanged. We had expected the cheaper captures
of one core to bring the cluster's within 3× of their queries. They did fall, `revenue` from 10 to 15 s to about 8, but the plain query fell from 1.8
and 4.8 s to 1.0, so the ratio got worse. On twelve machines the same capture takes 4.5 s with the same rows on each, and on one core 1.1 s. So three
quarters of its time on a cluster is something that a lone node does not do: copies, syncs, the rounds of its levels, and waiting for the slowest
machine. Which of them it is has not been profiled, and is the next thing to find.

## The runs of version 0.1 on 200 machines

There were two runs, on different machines. **The later is the worse**, and its machines were slower: loading took 33 s where it had
taken 20, and the four plain queries 11.5 s where they had taken 8.3. We cannot say how much of the difference is theirs, since the
earlier commit was not run on them. On one quiet core the later commit is the quicker ([speed.md](../docs/speed.md)).

| | Target | 7408678 | d70c072 | |
|---|--:|--:|--:|---|
| Everyday scenarios, p99 of 1,277 and 1,269 | 50 ms | 41 ms (median 5) | **59 ms** (8) | met, then **missed** |
| The others, p99 of 264 and 224 | 500 ms | 406 ms (83) | 426 ms (107) | met |
| `touch_every_term`, longest of 23 | 2 s | 0.51 s | 0.74 s | met |
| Why not, longest of 30 and 36 | 2 s | 39 ms | 68 ms | met |
| Longest wait after two nodes pause; after two are destroyed | 2 s | 1.07 s; 1.22 s | not run | met |
| Flat out, two clients a node, everyday scenarios | 20,000 a second | 24,500, p99 22 ms | not run | met |
| Forty `touch_every_term` at once, longest of 120 | 2 s | **2.97 s** (2.40) | **3.39 s** (2.99) | **missed** |
| Capture against the plain query, time | 3× | 1.4× to **6.7×** | 2.5× to **4.4×** | **missed** |
| The same, peak heap | 3× | not measured | 1.0× to 1.4× on warm nodes; **up to 4.4×** on fresh ones | **missed** |
| Busiest node against the median, hot group: CPU in all | 1.5× | **1.6×** | 1.2× | missed, then met |
| … over half a minute, from outside | 1.5× | **1.8×** | **1.6×**; holders of shards 1.5× | **missed** |
| … memory; bytes stored | 1.5× | 1.2×; 1.25× | 1.2×; 1.01× | met |
| The same with a hot key: CPU; memory; bytes | 1.5× | not run | 1.5×; 1.2×; 1.01× | at the limit |
| Three copies again after two nodes are destroyed | 2 minutes | 51 s | not run | met |
| A node's resident memory, at most | 3 GiB | 2.2 GiB | 2.2 GiB | met |

### At 7408678

Flat out ran last, on the 198 machines that were left, from two senders that were its limit: the nodes were a fifth busy.
Two runs before it reached only 11,700 and 14,800 a second, the first with smaller senders and both with a fault in the
driver. Its answers were not checked. No request was refused. 68 answers, the slowest of each kind among them, were compared with full reruns that use no
provenance, and four more with DuckDB run over each shard's files. All were right.

![Each request's wait while machines pause and die](../docs/scale-faults.png)

Both pairs of victims shared a placement group, a capture was being made, and a burst came 6 s after each fault, not at the same
instant. Eleven captures were committed during those 170 s. The everyday waits of a second are clients that had to find out that
their own node was gone.

| Seconds | Plain query | Capture, in three copies (five runs) | |
|---|--:|--:|--:|
| `revenue`, with `WHY NOT` | 1.8 | 10.4 to 12.0 | 5.8× to 6.7× |
| `revenue_fine` | 2.2 | 10.8 to 12.2 | 4.9× to 5.6× |
| `rated`, with `WHY NOT` | 1.4 | 8.1 to 8.8 | 5.6× to 6.1× |
| `invoices` | 2.9 | 4.1 to 4.6 | 1.4× to 1.6× |

`WHY NOT` is allowed a further 2×, so those two rows miss 5×. Generating and storing the calls took 20 s.

**What stands in the way.** Forty full scans are 1.6 s of every core (1.8 s in the later run), gathering included, and then the slowest placement group is
waited for; 12 and 50 machines did it in 1.72 and 1.76 s. A capture also waits for the slowest machine, and must send
and sync two more copies of all that it writes, which the plain query need not. The busiest node is the slowest machine,
as far as we can tell: work was then dealt evenly, and not by speed.

**Seen from outside**, by the machines' host, in three half-minute readings: the median node's CPU was 47% to 50% and the
busiest's 83% to 90%. Memory, with the page cache, was 76% and 82% during the day.

**After a restart of every node**, which has been [made cheaper](restart.md) since, clients were let in after 7.5 to 14.5 s (three restarts), and the first everyday answer
took 16 to 22 ms. The first scan of every term took 0.6 to 6.2 s, and scenarios that fan out stayed slow for up to a
minute, the longest 6.7 s: each node checks its 3.4 GB again, and the first restart probably found little of it in the page cache.

### At d70c072

No request was refused. 29 answers, the slowest of each kind among them, were compared with full reruns, and were right.

| Seconds | Plain query | Capture, in three copies (five runs) | | Heap of the median node, MiB: plain; first capture |
|---|--:|--:|--:|--:|
| `revenue`, with `WHY NOT` | 4.8 | 11.8 to 15.5 | 2.5× to 3.2× | 122; 149 |
| `revenue_fine` | 3.3 | 12.4 to 14.1 | 3.8× to 4.3× | 203; 289 |
| `rated`, with `WHY NOT` | 2.3 | 8.8 to 9.9 | 3.9× to 4.4× | 397; 440 |
| `invoices` | 1.2 | 3.7 to 4.3 | 3.0× to 3.5× | 435; 438 |

The ratios are better mostly because the plain queries, each run once, were slower. A heap includes what the captures made before
it keep open, which flatters its ratio: a capture added up to 112 MiB, and a plain query up to 18. Heaps were read on 12 of the nodes.
The fair figure is from eight freshly started nodes on one machine: 3.0× to 4.4× ([journal/capture.md](capture.md)).

**Work now follows speed** ([how](placement.md#levelling-work)), and the busiest holder of shards used 1.2× the median's CPU
time. From outside, in two readings during the day, the median machine was at 54% and 56%, the busiest holder at 79% and 75%, and the
catalog's first voter, which holds no shards, at 87% and 88%.

**With the hot key**, the tables were filled again, each capture was made once, and four analysts asked for 10 s. Captures took 13.7,
15.2, 8.5 and 4.1 s, about as without it. The busiest node used 1.46× or 1.52× the median's CPU time, by where the two minutes are cut.

**A shuffle** joined the 10 million customers to themselves off their key, rightly, in 10.8 s and at its fourth attempt.

### Earlier versions

**The baseline, b17ffdd, cannot capture at this size.** On the same 200 machines as d70c072 it loaded in 41 s, and ran the plain queries of
`revenue` and `revenue_fine` in 6.7 and 4.7 s. Then the one capture ran out of memory and the other failed in a shuffle
([raw](../scale/results/200-b17ffdd/report.txt)). [journal/baseline.md](baseline.md) compares on 12. Our first version that
could, on other machines and with one copy of each capture ([raw](../scale/results/200-earlier)):

| | Then | 7408678 |
|---|--:|--:|
| Capturing `revenue`; `revenue_fine` | 52 s; 27 s | 10 s; 12 s |
| The plain query, whose gain may be partly the machines' | 5.0 s | 1.8 s |
| The others in the day, median | 304 ms | 83 ms |
| Longest wait while machines pause and die | 4.2 s | 1.2 s |
| Forty `touch_every_term` at once, longest | 17.7 s | 3.0 s |

## Version 0.2 on 200 machines, as the manual had it

Version 0.2, at 3c6c529 ([raw](../scale/results/200-3c6c529)), with a day of four minutes. The last column is version 0.1 **on other machines**, whose
speed differs by up to twice, so it is no fair comparison. [The journal](#the-runs-of-version-01-on-200-machines) has those runs.

| | Target | 3c6c529 | | 0.1, two runs |
|---|--:|--:|---|--:|
| Everyday scenarios, p99 of 1,029 | 50 ms | 36 ms (median 4) | met | 41; 59 ms |
| The others, longest of 178 | p99 500 ms | **945 ms** (51) | **missed** | p99 406; 426 ms |
| `touch_every_term`, longest of 11 | 2 s | 1.03 s | met | 0.51; 0.74 s |
| Why not, longest of 24 | 2 s | 31 ms | met | 39; 68 ms |
| Forty `touch_every_term` at once, longest of 120 | 2 s | **2.39 s** (1.91) | **missed** | 2.97; 3.39 s |
| Longest wait while one node pauses and two are destroyed, of 2,389 | 2 s | 0.98 s | met | 1.22 s |
| Three copies again after that | 2 minutes | 40 s | met | 51 s |
| Capture against the plain query, time | 3×; 5× with `WHY NOT` | 2.1× to **9.4×** | **missed** | 1.4× to 6.7× |
| Busiest node against the median: CPU in all; from outside, one reading | 1.5× | 1.15×; 1.3× | met | 1.2× to 1.8× |
| A node's resident memory, at most | 3 GiB | 2.0 GiB | met | 2.2 GiB |

No request was refused. 70 answers were compared with full reruns that use no provenance, and were right. None was held to another engine.
The two victims shared a placement group, and bursts came every 2 s. The driver counted no failover, so no wait
includes a client's finding out that its own node is gone. In 0.1's 1.22 s, it did.

| Seconds | Plain query | Capture, in three copies (five runs) | |
|---|--:|--:|--:|
| `revenue`, with `WHY NOT` | 0.99 | 7.8 to 9.3 | 7.9× to 9.4× |
| `revenue_fine` | 1.30 | 7.4 to 8.4 | 5.7× to 6.5× |
| `rated`, with `WHY NOT` | 0.95 | 4.2 to 5.0 | 4.4× to 5.2× |
| `invoices` | 0.93 | 1.9 to 2.3 | 2.1× to 2.5× |

Captures take fewer seconds than they did, but the plain queries gained more. No node was profiled, so the cause of these misses is not known.

**From files.** Each node had the same Parquet file of 15 million calls on its own disk, under as many names as there are nodes. Their
totals were those of one file, times that number.

| Nodes | Rows | Load | Segments |
|--:|--:|--:|--:|
| 12 ([raw](../scale/results/12-3c6c529)) | 180 million | 20 s | 280 |
| 198 | 3 billion | 61 s | 4,915 |

Not run on version 0.2: a capture's memory on fresh nodes (0.1 missed its 3×, with 4.4×), an object store, a join off the key, the hot key, flat out, a refresh beside the day, and faults during a load.

Up to 200 machines, at 7408678 and with the same rows on each, `revenue`'s capture took 9.6, 8.1 and 10.4 s:

![Waits, capture time and CPU time against the number of machines](../docs/scale-sizes.png)

The runs on 12 and 50 machines stored one copy of each capture and lasted 150 s. Where there are fewer than 200 requests,
the longest wait stands for the p99. CPU time grows with the cluster because the data does: a sixth of the mix reads
every shard, at about 8 ms a node.
