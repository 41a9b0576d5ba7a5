# The gain on work that nobody tuned for

Gains on the workloads that we tune on say little. So two businesses were kept from everyone who worked on speed: a ride service with 24 scenarios, and a health insurer with 25.
Both are model-written, by one who knows the design, and are not in the repository. The insurer was written as the last tuning ended.

b3086fd and b6ad5b20 ran in turn, three times each, on an otherwise idle AMD EPYC of 32 cores, with 5 million rows and seed 7402. Each capture had a node on one core, and DuckDB one thread on another.
Many captures ran side by side. Values were fresh, and each scenario's last answer was checked. None was wrong or refused. Each cell has the three runs' gains over DuckDB's rerun.

| | b3086fd, median | b6ad5b20, median | b3086fd, slowest tenth | b6ad5b20, slowest tenth |
|---|--:|--:|--:|--:|
| **Rides** | 169, 159, 155 | 190, 181, 176 | 19, 19, 17 | 30, 32, 29 |
| **Claims** | 38, 46, 41 | 99, 98, 93 | 4.2, 3.8, 3.5 | 6.5, 4.6, 4.8 |
| Known cliffs (24, tuned) | 2.4, 3.1, 2.7 | 44, 50, 50 | 0.4, 0.3, 0.3 | 6.2, 5.9, 9.6 |
| Tariffs (25, tuned) | 43, 42, 44 | 57, 59, 56 | 4.7, 5.7, 4.8 | 7.9, 7.7, 6.9 |
| Larkspur (18, tuned) | 141, 133, 146 | 136, 137, 143 | 25, 25, 29 | **12, 14, 14** |
| All 116 | 38, 41, 40 | 108, 107, 103 | 2.2, 2.3, 2.6 | 8.5, 9.0, 9.7 |

**The aim of 200, and of 30 for the slowest tenth, is missed.** No scenario is slower than its rerun any more, where four or five were. First requests gain 57 to 58 times, from 39 to 41.
Captures of the tariffs and of claims are a quarter to a third dearer.

Two things bound the median. A small scenario's [fixed cost](fixed-cost.md) holds it to between 100 and 200 times at this size; with 15 million rows, Larkspur's median is three times as high.
The slowest scenarios reprice every row under a cap or a threshold, and [those do not fold](levels-that-may-doubt.md). 120 million rows on 32 cores were not timed.
