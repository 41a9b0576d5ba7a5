# People and programs wait too long when holders turn slow or a rack is lost

State: open
Class: faults
Found by: [a second reader](../second-reading-of-the-checks.md#from-1f21919c-to-72f20b34), in the bounds that three tests of the simulation first had

**How it shows.** Each of the three misses a bound at every seed from 0 to 5. The longest waits are in seconds, and misses are bold.

| | Bound | Seed 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|--:|
| *Six nodes turn ten times slower:* a person who asks over 3 s later | 4 | **6.32** | **4.86** | **8.64** | **8.18** | **6.02** | **5.57** |
| *One of 40 is 20 times slower:* a person | 2 | 1.20 | 1.75 | 1.28 | 1.24 | 1.16 | 1.38 |
| … a program | 2 | 0.89 | 1.32 | 0.89 | 0.99 | 1.08 | 0.97 |
| … programs within 250 ms, from 10 s on | 95% | **85%** | **86%** | **86%** | **84%** | **86%** | 98% |
| *One of 40 is 1,000 times slower:* a person | 2 | 1.98 | **2.39** | 1.36 | 1.66 | **2.11** | **2.05** |
| … a program | 2 | 1.61 | **2.24** | 1.71 | 0.97 | 1.20 | 1.82 |
| … programs within 250 ms, from 10 s on | 95% | 95.2% | **91%** | 99% | 99% | **92%** | 98% |
| *Five of 40 are lost:* a person | 2 | **2.33** | **2.14** | **2.32** | 1.78 | **2.05** | 1.72 |
| … who asks over 6 s later | 2 | **2.33** | 1.68 | **2.32** | 1.78 | 1.20 | 1.72 |
| … a program | 4 | **5.33** | **4.63** | **5.19** | **4.84** | **4.03** | **4.27** |
| … that asks over 6 s later | 4 | **5.29** | **4.60** | **5.19** | **4.84** | 3.01 | **4.27** |

Beside the holder that is 20 times slower, 1 to 9% of the programs are refused. After the loss no person is, 1 to 2% of the programs are, and 95 to 96% of them are answered within 250 ms.

That table is of format 4. With format 5 the same seeds draw other cases, [probably by their files' hashes](read_passes_two_seconds_beside_a_crash_loop_and_a_stalled_disk.md), and seven of them miss other bounds. The tests name today's misses; no bound or seed has changed.
After the loss, seed 5 now keeps all its bounds and seed 1 one more, while seeds 3 and 4 miss two more each. Beside the slow holders, seed 4 misses one more, and seeds 3 and 5 another one each. That makes 28 excused misses for 26, so **these tests hold less than they did.**
The worst waits are now 2.98 s for a person beside the slowest holder (seed 4), and 81% of programs in time beside the other (seed 5).
Since [a loss leaves the work with nodes that have its data](../after-a-loss.md), seed 3 keeps all its bounds after the loss, and seed 2 one more.

**Cause.** Not isolated. [The journal](../lagging-holders.md#left) has suspects. That a loss passes for a burst at first is not all of it, since the long waits also come later.

**Fix.** None. [Earlier mends](../lagging-holders.md) shortened these waits. [Five other rules](../order-under-load.md) each moved misses from seed to seed, and that page has a likely cause of the programs' waits.

**Test.** In `cluster/src/simulation`, for each seed: `a_cluster_that_turns_ten_times_slower_soon…` in `gates.rs`, and `nobody_waits_for_a_holder…` and `after_the_loss_of_a_rack…nobody_waits_long` in `laggards.rs`.
Each is expected to miss just the bounds that it names, and so holds the others. Beside each, a test with wider bounds must pass at seed 0.
