# Cached levels that may doubt, and other folding

**The problem.** We timed 242 scenarios on 00dc2947. The median gained 61 times over a DuckDB rerun, and 22 times on its first request; the aims are 200 and 50.
Of those, 82 were written for this survey, in 25 idioms on a parcel carrier's tables. They found the cliffs, which the seven older businesses no longer had.

| A node's time, ms | Scenarios under 200× | Mostly |
|---|--:|---|
| under 3.2 | 42 | a request's fixed cost |
| 3.2 to 6 | 31 | a level of 100,000 to 400,000 terms, or a small patch |
| 6 to 25 | 82 | patches of a tenth or more, many groups, and quick scans |
| over 25 | 46 | scans, some of terms that could have folded |

Times are processor ms on one core at 5 million rows: the median of five requests with fresh values, each once the node is idle. The load was 100 to 270 on 32 cores, and
**one program's times moved by up to twice**. Three figures are alternating runs of 00dc2947 and a build with only these changes. Their answers were equal.

## What each rule gains

Each scenario needs only that rule. Most were written to find such gaps, so they tell nothing of how common one is.

| Rule | Scenario | Before | After |
|---|---|--:|--:|
| Brackets | `round(sum(worth * share / 12), 2)` | 39, 35, 21 | 2.4, 2.3, 2.0 |
| | a rounded `avg` of sevenths | 62, 56, 36 | 2.4, 2.1, 2.1 |
| | a divisor that the scenario sets | 44, 45, 29 | 2.7, 2.1, 2.4 |
| `DISTINCT`s of several values apart | two counts and a sum | 1,775, 1,116, 1,481 | 40, 25, 44 |
| `DISTINCT` counted in advance | drivers by month, with new bands of age | 23, 18, 18 | 2.3, 2.1, 2.1 |
| Percentiles of counted values | the median charge by sector | 824, 673, 817 | 9.2, 6.2, 9.7 |
| Like rows before stored pairs | the first levy that matches | 85, 68, 77 | 3.5, 2.9, 3.9 |
| Resolutions | parcels before a date are deleted | 16, 12, 16 | 1.9, 1.6, 1.4 |
| | `customer_id % 2 = 0` | 27, 16, 17 | 14, 9.7, 8.7 |
| A patched `WITH` is held sooner | 20 shippers go | 30, 19, 21 | 25, 16, 14 |
| Lists in place of joins to the kept groups | one supplier is delisted | 12, 7.9, 7.7 | 9.6, 7.7, 6.7 |
| Levels made ahead: **the first request** | a fixed fee; one addend of four | 18, 18, 16; 39, 30, 35 | 2, 2, 2; 3, 2, 2 |
| Declining by the first shard: **the background** | one category's prices | 141, 114, 82 | 30, 24, 20 |

In one run of a later build, which also had quicker kernels, a sum of two integer products went from 15 ms to 1.7, and a `bool_or` of a comparison from 28 to 2.1.

## Choices

**Percentiles** were at first always counted. Plain queries of 5 million rows then took 0.1 s in place of 2.3 to 2.5 with lengths in centimetres, and 0.8 to 0.9 in place of 3.1 to 4.3 with amounts of money.
But values that hardly repeat took 5.4 to 7.4 s in place of 2.5 to 3.2, so estimates now decide.

**Brackets.** [Folding](folding.md) wanted a proof at capture, since the tables may be gone when a check fails. But a cached level always has a committed one behind it.
So it may compute bounds, and fail if they do not decide. The same serves integer products, whose overflow is bounded by the largest operands.
Floats would be quicker than long decimals, but at a margin of 10⁻¹² a fifth of all totals of a billion would be in doubt at the cent.
A doubt costs a whole scan, and an exact tie is always one. So with prices in cents, a division by 60 and hundreds of groups, nothing is gained. Computing only the doubted groups again is not built.

**Resolutions** replace the stored value, and not the statement, so admission and patches know nothing of them. A column of under 4,000 values keeps them all, or
`id % 3` and `id % 7` would each need a level.

**Levels made ahead** are guesses again, which the [cache](level-cache.md) had done away with. But no capture waits for them, and only those that are estimated to be small are made. In those runs
they added up to 370 ms after a capture, mostly under 100, which `CREATE CAPTURE` does not count. A guess at first kept the real scenario from ordering its own level for 5 s.

## What failed, or was not built

| | |
|---|---|
| Sorting a level also by the keys that join an edited table | Built, and it showed no gain. The two scenarios that it was meant for read long runs already, so they order no level. |
| Storing a fixed quotient's dividend in its place (in 46b897ef, and out again) | Narrower terms, but such levels no longer seemed worth making. Ending a subscription's discounts went from 20 ms to 32 and more. |
| Bins of a measure that is only compared with bounds, with the straddled ones read in full | Estimated at 8 ms and 2 s to make. Such scans take 9 to 35 ms. |
| Sorting by picks below an aggregate with many groups | A changed group costs 150 to 300 ns, so by our estimates a patch would save a tenth of the scan. |
| Keeping a level's pieces across a refresh | It needs pieces by layer, and a lineage in the manifest that a `PURGE` ends. Levels and baselines are still made again in full. |

## Not solved

With these rules, some quicker kernels and a cheaper request, in one run each at different loads:

| Gain over DuckDB, before and after | Median | Slowest tenth | Worst | First request |
|---|--:|--:|--:|--:|
| All 242 | 61; 74 | 9; 13 | 0.3; 2.3 | 22; 37 |
| The 160 older ones | **68; 68** | 10; 12 | 2.3; 3.3 | 21; 33 |

The first requests came after a restart in the first run, and after a new capture in the second, which flatters it.

The roofline of a rounded term is about 1 ns, and scans here took 2 to 10. Against a rerun of 330 ms, 200 times leaves 1.65 ms, which only a folded level and a cheap request can meet.
A second batch of 45 scenarios, in 19 further idioms, had a median gain of 22 after most of these rules. Its slowest, in one run:

| | ms | Gain |
|---|--:|--:|
| A `rank()` by an unrounded sum of quotients, beside a rounded one | 620 | 0.5 |
| `EXCEPT` of two joins whose filters change | 47 | 1 |
| The three dearest rows of each sector, by `row_number()` | 1,060 to 1,720 | 2 to 3 |
| `lag` of a time, with rows deleted | 890 | 2 |
| A partition's total beside each row | 29 to 73 | 15 to 37 |

With more customers than one node may keep, `best_plan` has no baseline, and a new plan prices all 200 again: 1.3 s on 24 machines. That needs baselines which stay beside their shards.

Of 74 captures, one took 10.6 times its query, which is three times as quick as DuckDB's. A plain query still computes a `WITH` once for each use, which makes `locker_rents` 3.6 times DuckDB's time.
