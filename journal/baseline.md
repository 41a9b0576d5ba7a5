# The baseline

**b17ffdd** is the first commit that does the main job on a cluster from start to finish: it loads, captures in three copies, and answers
the load driver's analysts exactly. Later commits are measured against it.

## On twelve real machines

One core, 4 GiB and 15 million calls each, of about 10 bytes and not a production row's 5 KB. Two copies of each capture were stored. The whole
report is [scale/results/12-b17ffdd/report.txt](../scale/results/12-b17ffdd/report.txt).

| Capture | Plain query, s | Capture, s | Times the plain query |
|---|--:|--:|--:|
| `revenue`, with `WHY NOT` | 0.66 | 19.4, 20.3 | 29, 31 |
| `revenue_fine` | 0.70 | 6.4, 6.3 | 9 |
| `rated`, with `WHY NOT` | 0.55 | 7.9, 7.8 | 14 |
| `invoices` | 0.84 | 1.7, 1.7 | 2 |

| A working day of 90 s | Requests | p50, ms | p99 or longest, ms | Target |
|---|--:|--:|--:|--:|
| Everyday scenarios | 371 | 4.8 | **132** | 50 |
| The others | 74 | 50 | 423 | 500 |
| `touch_every_term` | 5 | 339 | 394 | 2,000 |
| Why not | 7 | 34 | 68 | 2,000 |

All 41 answers that were checked were right. Flat out, it gave 7,323 everyday answers a second, at a p99 of 17 ms. Forty `touch_every_term` at once took up to
**2.9 s**. One capture of `revenue` that ran beside the day **failed for lack of memory**.

## Against 1f2fc24, in turn

    make build target/speed/python/requirements.txt && cargo build --release --bin whatif-bench
    target/speed/python/bin/python -m speed day --against b17ffdd --rounds 1 2 3 --seconds 60 \
      --alone everything rated invoices touch_every_term

Twelve nodes on one quiet machine (AMD EPYC, 32 cores), each pinned to a core, with 15 million calls each. They share its disk and talk over
loopback, so this compares programs and says nothing of networks. Each run has a new cluster and one copy of each capture. The runs went baseline, new, baseline, new,
baseline, new, with the same driver, and in each round the same seed. These are all the runs of this pair. No request was missed, and in every run 21 answers
were checked against reruns and were right.

| Rounds 1, 2, 3 | b17ffdd | 1f2fc24 | Medians |
|---|---|---|---|
| **Capture** of `revenue` with `WHY NOT`, s | 26.6, 22.9, 19.1 | 6.1, 6.5, 6.1 | 3.7× quicker |
| `revenue_fine` | 7.3, 9.3, 8.0 | 3.7, 3.2, 3.5 | 2.3× |
| `rated` with `WHY NOT` | 13.0, 12.3, 9.0 | 5.1, 4.0, 4.1 | 3.0× |
| `invoices` | 1.9, 2.7, 2.2 | 2.3, 2.0, 1.9 | no difference |
| All four, MB of one copy | 4,161 | 1,595 | 2.6× smaller |
| Largest heap while loading and capturing, MiB | 503, 534, 509 | 267, 262, 266 | 1.9× |
| **The day's mix** from one analyst, CPU-ms a request | 37.6, 49.6, 32.5 | 30.0, 24.7, 23.1 | 1.5× less |
| `everything` alone, CPU-ms | 227, 252, 196 | 244, 241, 210 | no difference |
| `rated`'s scenarios | 90, 121, 87 | 1.5, 1.6, 1.5 | 60× |
| `invoices`' scenarios | 497, 389, 364 | 213, 222, 209 | 1.8× |
| `touch_every_term` | 1,257, 1,075, 1,012 | 433, 512, 476 | 2.3× |
| **Everyday scenarios flat out**, a second | 6,995, 7,140, 7,053 | 7,765, 7,652, 7,809 | 1.1× |
| … CPU-ms each | 1.19, 1.20, 1.24 | 1.06, 1.05, 1.02 | 1.1× |
| … p99, ms | 6.1, 6.2, 6.3 | 5.2, 5.1, 5.0 | 1.2× |
| **Working day:** p99 of 273, 247 and 221 everyday scenarios, ms | 18.2, 14.3, 19.2 | 13.6, 16.9, 17.8 | no difference |
| … the longest of them | 141, 18, 26 | 18, 18, 18 | within the baseline's range |
| p50 of 49, 46 and 48 others, ms | 36, 33, 48 | 25, 20, 27 | 1.4× |
| … the longest of them | 142, 141, 283 | 73, 57, 195 | 1.9×, but the ranges overlap |
| The longest of 2, 3 and 1 `touch_every_term`, ms | 226, 283, 148 | 95, 69, 66 | 3.3× |
| The longest of 7, 4 and 8 why-not questions, ms | 17, 25, 31 | 29, 6, 19 | no difference |
| Captures made beside the day | 4, 4, 4 | 13, 16, 14 | 3.5× |
| Largest heap during the day, MiB | 660, 664, 668 | 421, 432, 413 | 1.6× |

- **The gains are in capture and in the heavy scenarios.** The everyday p99, which matters most, did not move here: it was within its target already.
  The baseline's 132 ms on real machines does not appear on one machine. [docs/scale.md](../docs/scale.md) has the later runs on real ones.
- **Worse runs:** the new commit lost round 2's everyday p99, round 1's `invoices` capture and why-not, and `everything` in rounds 1 and 3. That scenario
  became quicker on the Xeon where it was tuned, but not on this processor; see [docs/speed.md](../docs/speed.md#against-the-targets-and-against-7c01512).
- **The flat-out rate may be the driver's.** The nodes were two-thirds busy, and 5394e7b later removed a limit of about 7,500 a second from the driver.
- The day's own CPU-seconds a request (1.7 to 2.1 for both) tell nothing, because the capture that runs throughout takes all that is spare.

A rehearsal at 29bcea5, halfway between the two, had one run each. It was no better than the baseline in the mix (44 CPU-ms against 40), and worse in the day's everyday p99
(29 ms against 21) and flat out (4,899 a second against 5,659).
