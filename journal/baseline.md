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
  became quicker on the Xeon where it was tuned, but not on this processor; see [the figures](speed-of-0.2.md#against-the-targets-and-against-7c01512).
- **The flat-out rate may be the driver's.** The nodes were two-thirds busy, and 5394e7b later removed a limit of about 7,500 a second from the driver.
- The day's own CPU-seconds a request (1.7 to 2.1 for both) tell nothing, because the capture that runs throughout takes all that is spare.

A rehearsal at 29bcea5, halfway between the two, had one run each. It was no better than the baseline in the mix (44 CPU-ms against 40), and worse in the day's everyday p99
(29 ms against 21) and flat out (4,899 a second against 5,659).

## a6d7630 against b3086fd and the baseline, in turn

**On this day a6d7630 is slower than b3086fd, and it answers more slowly than the baseline too.** It beats the baseline only in capturing.

    make build target/speed/python/requirements.txt
    for commit in b3086fd a6d7630 b17ffdd; do
      git worktree add --detach ../$commit $commit && (cd ../$commit && cargo build --release --locked --bin whatif)
    done
    (cd ../b3086fd && cargo build --release --locked --bin whatif --bin whatif-bench)
    for seed in 1 2 3; do for commit in b3086fd a6d7630 b17ffdd; do
      timeout -s INT 175 target/speed/python/bin/python -m speed day --rounds $seed --seconds 45 \
        --binary ../$commit/target/release/whatif --driver ../b3086fd/target/release/whatif-bench
    done; done

The nodes, data and kind of machine are as above. These are all the runs. The baseline's third reached the limit of 175 s before it reported its day;
its other two took 160 and 147 s. In the other eight runs no request was missed, and 18 to 21 answers each were checked against reruns and were right.
The last two columns compare a6d7630's median with the others'. A star means that the ranges overlap.

| Rounds 1, 2, 3 | b17ffdd | b3086fd | a6d7630 | Against b17ffdd | Against b3086fd |
|---|---|---|---|---|---|
| **Capture** of `revenue` with `WHY NOT`, s | 23.5, 22.5, 22.6 | 5.8, 5.2, 5.8 | 7.4, 5.3, 7.6 | 3.0× better | 1.3× worse\* |
| `revenue_fine` | 6.2, 5.0, 4.7 | 4.5, 3.7, 4.3 | 6.2, 4.2, 4.7 | no difference | 1.1× worse\* |
| `rated` with `WHY NOT` | 10.7, 9.3, 10.3 | 4.1, 3.6, 3.9 | 6.9, 4.2, 4.9 | 2.1× better | 1.3× worse |
| `invoices` | 2.1, 1.8, 2.1 | 1.5, 1.5, 1.7 | 1.9, 1.2, 1.6 | 1.3× better\* | no difference |
| All four, MB of one copy | 4,161 | 1,529 | 1,839 | 2.3× better | 1.2× worse |
| Largest heap while loading and capturing, MiB | 513, 531, 516 | 568, 567, 604 | 602, 609, 601 | 1.2× worse | 1.1× worse\* |
| **The day's mix** from one analyst, CPU-ms a request | 47, 36, 39 | 26, 22, 26 | 121, 66, 79 | 2.0× worse | 3.0× worse |
| … p50 of `touch_every_term`, ms | 166, 125, 123 | 71, 59, 62 | 194, 174, 194 | 1.5× worse | 3.1× worse |
| **Everyday scenarios flat out**, a second | 8,484, 10,189, 10,357 | 10,221, 11,000, 9,956 | 6,136, 7,564, 7,267 | 1.4× worse | 1.4× worse |
| … CPU-ms each | 1.30, 1.11, 1.09 | 1.10, 1.03, 1.13 | 1.90, 1.54, 1.60 | 1.4× worse | 1.5× worse |
| … p99, ms | 7.3, 6.2, 6.3 | 5.7, 5.2, 5.7 | 13.2, 10.7, 11.6 | 1.8× worse | 2.0× worse |
| **Working day:** p50 of 168 to 215 everyday scenarios, ms | 2.6, 2.8, – | 2.6, 2.3, 2.3 | 5.8, 2.4, 2.9 | no difference | 1.3× worse\* |
| … the longest of them | 42, 22, – | 25, 13, 15 | 89, 20, 45 | 1.4× worse\* | 3.0× worse\* |
| p50 of 36 to 45 others, ms | 49, 36, – | 36, 26, 32 | 94, 32, 63 | 1.5× worse\* | 2.0× worse\* |
| … the longest of them | 206, 165, – | 118, 113, 133 | 565, 105, 437 | 2.4× worse\* | 3.7× worse\* |
| The longest of 1 to 4 `touch_every_term`, ms | 474, 201, – | 136, 45, 146 | 470, 128, 441 | 1.3× worse\* | 3.3× worse\* |
| The longest of up to 6 why-not questions, ms | 34, 8, – | 24, none, 16 | 88, none, 9 | too few | too few |
| Captures made beside the day | 4, 4, – | 10, 10, 12 | 5, 11, 8 | 2.0× better | 1.3× worse\* |
| Largest heap during the day, MiB | 708, 671, – | 993, 1,006, 996 | 1,070, 1,104, 1,079 | 1.6× worse | 1.1× worse |

- **Round 1 missed two targets:** a6d7630's everyday p99 was 66 ms against a target of 50 (b3086fd 21, the baseline 15), and one of the others took 565 ms against 500.
  The host held the machine's cores back for 55 s in all during that run and the baseline's, and for under a second in each of the rest. Rounds 2 and 3 met the targets.
- **The host does not explain the loss.** The mix and the flat-out rate lost to both programs in every round.
- **The cause has not been found.** The mix is the first 8 s after capturing, and flat out the next 8, so both may include the filling of
  [the cache of levels](level-cache.md). That is a guess: no warm cluster was timed. `revenue_fine` also grew, from 1,081 to 1,461 MB.
- Bursts follow the wall clock, not the seed. In round 2 the baseline's day had one more, and so 245 requests against the others' 205.

## Cold or warm?

One further run of each, on another quiet machine, sent the mix for 8 s four times over before the rest. The two had drivers of different commits.

| | b3086fd | 973c85a7 |
|---|--:|--:|
| The mix, CPU-ms a request | 21, 22, 20, 20 | 33, 24, 25, 23 |
| `touch_every_term`; `everything`, CPU-ms | 436; 207 | 452; 250 |
| Everyday scenarios flat out, a second; p99 | 10,669; 5.3 ms | 10,364; 6.3 ms |

So warm, the mix costs about 15% more, and the first seconds after a capture half as much again. This machine did not show the threefold loss above, which stays unexplained.

## 0.6 against the baseline, on one core

**On Larkspur's small scenarios the baseline is still the quicker.** b17ffdd and 72f20b34 ran in turn, three times each, at five million rows (seed 2812), by [the same method](circuits.md#against-05-again-and-on-two-new-businesses).

| Gain over DuckDB's rerun | b17ffdd | 0.6 |
|---|--:|--:|
| The median, of the 15 and the 18 scenarios that could be checked | 150, 153, 166 | 125, 118, 115 |
| A capture's time against DuckDB's query | 2.3, 1.9, 2.1 | 1.8, 1.9, 1.9 |

The baseline answers the small ones in 1.0 to 1.9 ms. Its three of `rated` could not be checked, since its rerun fails, so the medians are not of the same scenarios. A fault of the script lost the single times of 0.6. No other workload was tried on the baseline.
