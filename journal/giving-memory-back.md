# Giving memory back

## The question for machines

In both hours on [200 machines](where-the-time-goes.md) the kernel had a fifth to a third of the cores, and up to half on the holders that fell behind. An idle machine's has 3%.
The nodes were resident at 4.4 to 4.9 GB, and three quarters of their limit is about 4.4. Above that a node gave its free blocks back at every tick, and above half it took no huge pages.
Is that the kernel's time? A page fault costs what the host makes it cost, so only such machines can tell. Eight are enough, since each holds what one of 200 does.

## On eight machines

**It is a part of the kernel's time, and no collapse by itself.** These were machines of two cores and 8 GiB with AVX-512, under the hour's people and programs, at 1f21919c (seeds 8401 to 8403).
Nodes of one cluster ran with different settings, and `perf` sampled each whole machine for 40 s. So each row is one to four machines in one run, and their processors differ.

| | Page faults a second | The kernel under the node's working threads, % of the machine | Resident, GB |
|---|--:|--:|--:|
| As it was | 22,000 to 43,000 | 6 to 12 | 3.6 to 4.3 |
| Huge pages allowed | 14,000 to 19,000 | 7 to 10 | 4.1 to 4.6 |
| Free blocks kept for 15 s | 18,000 to 24,000 | 6 to 8 | 4.4 to 4.5 |
| Both | 13,000 to 19,000 | 7 to 11 | 4.6 |
| Nothing ever given back | 300 to 2,200 | 3 to 5 | 4.6 to 5.7 |

The middle rows gained little, since those nodes then rose to three quarters of the limit, and were purged there. The rest of the kernel's time is the network: tunnels take 6% of a machine, the runtime 7% and a voter 3%.
Scans took 31 to 50%, and upkeep 8 to 22%.

## What was chosen

Open terms, levels and circuits may take three quarters of the limit together. So **a node with full caches was always past the mark** at which it gives everything back. The marks were made for nodes of a few hundred MiB.
They now go by the room that is left: a *reserve* is a quarter of a small limit, as before, and 512 MiB or a sixteenth of a large one.

Never to give memory back was not chosen. Each node of a local cluster has the whole machine's limit by default, and a capture's peak would stay resident for good.

The change was not timed alone. [A local run](room-for-circuits.md) of the former version broke down on the seed that took it past three quarters, with 30% in the kernel, and not on the seed that stayed under.
