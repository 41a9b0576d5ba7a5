# Placement, substitutes and collection

**The problem.** The busiest node may do 1.5 times the median's work, with only four shards a node. Placing by hash
cannot give that: a node's count would be about Poisson with mean 4, and among 200 nodes some would get 9 or 10. That
was reckoned, not run. So the map lists the holders, and the controller balances each rank (first, second, third holder)
within each placement group.

**Measured.** The tests in `placement/balance.rs` hold every node to exactly 4 first places at 1, 2, 3, 5, 12, 25,
200 and 1,000 nodes, and a loss to at most 16 copies moved where 12 were lost. A real cluster of 200 came out as 16
placement groups of 12 or 13, every node with 12 shards. After two of its nodes were lost, `under_replicated` was 0 again in 45 s,
with little data and at a load average of 190 on 32 cores; 22 s of that is waiting to be sure.

**A new holder must not get work before it has data.** A node declines an order for a shard that its last repair pass
found incomplete. That costs one hop and needs no record of who is ready.

**Where substitutes' copies are is not recorded.** Manifests are immutable, and copies move. A node that the holders
cannot help asks the placement group, and then everyone.

**Segments are named by write as well as by content.** With content alone, a collector could remove a file just as a
new write counted on the same bytes. With the write's number (a catalog revision) in the name, garbage stays garbage,
and a collector needs neither a lock nor a fresh view. The cost is that equal content is not shared between writes.

## Levelling work

**The problem.** With four shards each, the busiest of 200 machines still used 1.6 times the median's CPU time, because like machines
differ in speed. Hedged requests hide that from one scan, but not from forty, nor from a capture.

| Way | Why not, or why |
|---|---|
| Each relay picks the holder with the shorter queue | Not built. A relay sees only its own orders, and a placement group has a dozen relays. |
| Time a fixed loop on each node | Not built. It would miss large shards, and nodes with other duties. |
| Trade a shard's first two ranks by the CPU time that nodes report | Built (e3445d9). No data moves, and the second copy is open already. |

Twelve machines, a new cluster for each run, in turn. "Even" is bc44894 with levelling never due ([raw](../scale/results/12-levelling)).

| Rounds 1, 2, 3 | Even | Levelled |
|---|---|---|
| The four captures, s | 33.3, 34.8, 40.8 | 29.7, 30.6, 31.3 |
| The four plain queries, s | 9.1, 9.7, 11.5 | 7.0, 8.5, 9.8 |
| Scenarios that fan out, from four analysts: median, ms | 66, 67, 73 | 58, 65, 71 |
| … p99 | 156, 157, 172 | 132, 178, 176 |
| Forty full scans, longest, s | 2.75, 2.78, cut off | 2.70, 2.69, 3.30 |
| Busiest node's CPU time against the median | 1.28, 1.09, 1.56 | 1.07, 1.26, 1.33 |

Shards now follow [time by the clock](lagging-holders.md) instead. Captures and reruns gain a tenth or more in every round. Scenarios gain nothing that we can tell from noise, and lost in some rounds.
A machine's speed also changes from minute to minute, which a slow average cannot follow. On 200 machines the busiest used 1.2 times the median.

## What went wrong

The simulation found these:

- A search for a substitute's copy waited for paused nodes, for up to 5 s. The first search now skips suspects and
  waits 200 ms (dba30b2).
- A node with a full disk could not fetch manifests. It failed its share of reads and, worse, could not learn what to
  delete. Such a node now reads small segments into memory (dba30b2).
- One read in 12,000 runs was refused with only two nodes away. Our reading: a retiring node had left with a copy of a
  superseded segment that a reader held. It now waits for those, and the seed (8848) passes (76d63e3).

Found by reading: each repair pass built a set of all the cluster's segments, on the thread that serves scenarios. It
now keeps only its own shards' (fe4ed79).
