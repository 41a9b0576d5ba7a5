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

**Why the holder decides.** A relay could choose by what holders last told it, with no further message. But each node relays one scan in 24, so its news is seconds old.
A threshold on the length of the line alone would have every node give back every burst. So a line counts as late only if it has stood for a while and will stand for a while, and twice as long as the caller's.
Third holders are left out, since their terms are on the disk.

**A wrong guess:** that the niceness of scans was at fault. What a slow machine lacks is time, and no order of its threads makes more.

Without the further capture, the everyday p99 was 28 ms; with no scans either, 16. A machine that is fully busy loses 10 to 20% to its host, and we suspect that it does so in pauses.

## The operator's hour

Six local nodes pass a minute of it. They cannot tell what a one-core node with 15 million calls runs out of first, under all its loads at once. The same 48 machines should.
