# Scans during repair

## The question

On [999 machines](thousand-machines.md) scans backed up from about 20 s after two losses. Local nodes did not show that: they have little to repair, share one page cache, and copy over loopback.
A node's work does not depend on the cluster's size, if the analysts are the same 400. So 48 machines of one core, in three groups, should answer:

1. Do scans back up there too, and what takes the survivors' time?
2. Does the mend hold the p99 through two losses, and through the loss of a zone?

They formed two groups of 24. Each node had 15 million narrow calls and two copies of Larkspur's captures. Traffic went through tunnels that use the nodes' cores.
**Each run was on new machines, once,** and some machines of each were two to three times slower than others. So only large differences mean anything.

## The cause was not repair alone

It showed at once on 90938c1c: with a burst every 2 s, one node paused and its neighbour off, the median scan waited 11 to 28 s. But it still waited 14 s half a minute after repair had ended.
Each thread's processor time, on every node, told why:

- **Seven nodes had no idle time, and the other 39 had a third to two thirds.** A slow machine got its full share of shards. On the slowest, messages, etcd and stolen time left scans a tenth of the core.
  Hedges had hidden that, until the losses made more nodes lag than their budget covers. That last step is inferred, and the simulation shows it.
- **The door could not close.** News of a long line travelled only with the requests that a coordinator let in, and one that had the news let none in. So each of 46 refused for 3 s after each of its own
  late answers, which came to a quarter of the scans. Each of 999 is asked once in two minutes, and refused next to none. In the simulation, with 96 coordinators, waits grew to 26 s.

## What was tried

| | Change | Result |
|---|---|---|
| 1 | Longer time slices for scans; `SCHED_IDLE` for bulk work; no niceness for everyday work | **Nothing.** Everyday p99s of 58, 51, 46 and 50 ms, against 60 and 51. Set on running nodes, and not kept. |
| 2 | A late holder gives requests back, and refuses what no door has (4abb2016) | The median scan waited 0.07 to 0.7 s throughout. But 165 of 1,085 scans were refused, nearly all in the 45 s of repair, and the longest took 18 s. |
| 3 | Repair's chunks wait while a line is late, and warming no longer fetches new shards (f3064d0d). Run at 432020ab, **together with** quicker kernels and owners for samples and levels. | 65 of 1,047 were refused, medians were 0.15 to 1.7 s, and the longest took 14 s. Repair took 70 s, and the longest write 5.8 s. The further capture was committed. |

"Scans" here are all requests but the everyday ones. No everyday scenario was missed in any run. No answer of these runs was checked. The files are in `scale/results/48-*`.
**The collapse is gone, but the target of 2 s is missed.** The longest waits came as the new holders took over, so we suspect cold terms and levels. That was not profiled.

**Why the holder decides.** A relay could choose by what holders last told it, with no further message. But each node relays one scan in 24, so its news is seconds old.
A threshold on the length of the line alone would have every node give back every burst. So a line counts as late only if it has stood for a while and will stand for a while, and twice as long as the caller's.
Third holders are left out, since their terms are on the disk.

**A wrong guess:** that the niceness of scans was at fault. What a slow machine lacks is time, and no order of its threads makes more.

Without the further capture, the everyday p99 was 28 ms; with no scans either, 16. A machine that is fully busy loses 10 to 20% to its host, and we suspect that it does so in pauses.

## The operator's hour

Six local nodes pass a minute of it. They cannot tell what a one-core node with 15 million calls runs out of first, under all its loads at once. The same 48 machines should.

One run of 432020ab, with one copy of each capture and no fault. Quotes, everyday scenarios and new calls were at the rates meant for 1,000 nodes, so each node had twenty times its share of those.
Scans cost a node the same at any size.

- **The tables could not be filled** by `INSERT … SELECT`, which passes every row through one node. We gave up after about eight minutes. The generator now makes `called_id` itself; this run left out `who_calls_whom`.
- Captures took 2.6 to 57 s. `revenue` took 27, against 17 in the two runs above.
- **Quotes and new calls alone,** for 45 s: a median of 16 ms and a p99 of 476, where 50 is wanted. A batch of 50,000 calls with its corrections took 5 s, and four captures showed it within 35 s.
  Every refresh of `revenue` crashed, at the line that 3987bb61 has since mended. 200 quotes equalled DuckDB's.
- **The whole hour, for 75 s, is far beyond these nodes.** 97% of the programs, 94% of the quotes and 82% of the tariffs' scenarios were missed, nearly all by `53000`. About 85 had no answer in a minute.
  **No batch was committed.** Everyday scenarios were all answered, with a p99 of 381 ms. No node died, and the cluster was whole four minutes later. 31 quotes equalled DuckDB's.

What that leaves to do, by what we saw:

1. People alone send 18 scans a second, and programs 50. A node has 14 ms for each, and 15 million terms at even 3 ns take 45. Scans that wait together must share a pass, as the points of a sweep do.
2. Little of the time went to answers. One busy node gave scans 14% of its core, and messages and its host 46%. It read 9 MB of terms a second from disk.
3. Quotes and programs are refused by the same line as other work, though a quote reads 200 terms.
4. Writes starve. Shuffles began, we do not know for which statement, and took busy nodes for unreachable. One node took itself to be cut off from its group.
