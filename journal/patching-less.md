# Reading less for a patch

**The problem.** The median scenario gained about 50 times over a DuckDB rerun, and the aim is 200. We timed 137 scenarios of six businesses, and read
`EXPLAIN ANALYZE` and profiles. About 50 change a rounded amount in most of 5 million rows, which only the kernels can speed up. About 55 take 1.5 to 5 ms, much of it the
request's fixed cost. The rest are patches that cost far more than their share of a scan, and a few cliffs.

Times are a node's processor time in ms, on one core at 5 million rows: the median of five requests with fresh values, each once the node is idle. The machine's load was
50 to 450 on 32 cores, and **one program's times moved by up to twice between runs**. So only large gains are put down to a change.

## What each change gained

Each row is a scenario whose plan that change altered. Three figures are alternating runs of 5980bb38 and 432020ab, between which the executor changed too. One figure is one run.

| Change | Scenario | Before | After |
|---|---|--:|--:|
| A cached level makes a join that gives up to 8 rows for each | `no_weekends_in_autumn` | 22, 17, 18 | 2.0, 2.3, 2.0 |
| | a longer peak band | 43, 42, 51 | 1.9, 1.9, 1.5 |
| Slices, with no counts of values that are never NULL; the kernels unchanged | `tighter_cartons`; a tenth of the staff promoted | 63; 54 | 35; 31 |
| A level sorted by what its shape picks | one site's floor price | 23, 20, 20 | 7.1, 5.9, 6.2 |
| … with slices | a tariff for all farms | 56, 58, 62 | 14, 13, 11 |
| | dearer storm claims | 32, 32, 35 | 11, 11, 8 |
| A `DISTINCT` count scanned as two aggregates | a cloud meter retired | 1,204, 1,059, 1,389 | 90, 83, 75 |
| Patching is not ruled out by an overestimate of the groups; with newer kernels | `open_a_locker` | 14 | 8 |

**Slices** are totals by the columns that a change picks by. A patch read each changed term as it was and as it is, and the first is the same for all scenarios.

**A sorted level** is a copy of the terms, so it is made only after a scenario has met scattered ones. One that was patched quickly now orders no long level at all:
`refund_listed_calls` had spent 340 ms on a level that gained it nothing.

**The fixed cost.** Renaming operators are dropped, walks over plans allocate less, and a step no longer wakes the watchdog. With both programs on one core, asked in turns
of ten requests, a trivial scenario went from 557, 657 and 586 µs to 494, 581 and 536, and a small patch from 3.5, 3.6 and 3.4 ms to 3.1, 3.1 and 3.0. The three were not timed apart.

| All 137, the gain over DuckDB | 5980bb38 | 432020ab |
|---|--:|--:|
| The median | 51, 47, 48 | 63, 62, 63 |
| The slowest tenth | 10, 9.4, 8.3 | 11, 11, 13 |
| The worst | 0.6, 0.6, 0.5 | 2.2, 2.4, 2.6 |
| The first request of each shape after a restart | 25, 20, 18 | 20, 22, 25 |

DuckDB was timed once, at a lower load. One scenario lost: `with_demand` went from 13, 17 and 21 ms to 37, 34 and 32. Its plan is the same, but the executor now runs its `ROLLUP` as three frames.

A car hire and a card acquirer, with 23 scenarios, were written after those changes. Their median gain was 98 and their worst 9, in one run. They led to three more, **which
were tested but not timed**: a `DISTINCT` count of many values is patched, a small inner aggregate hands on the bounds of its change, and a level may be sorted by an id.
Nor was the rule timed that keeps a plain query from building on a large product of small tables, as `sorting_wages` did at 6 times DuckDB's time.

## What failed

| Tried | Why it seemed right | What came of it |
|---|---|---|
| The program's code on huge pages | A request takes 2 ms after a pause and 0.5 ms without | Gains of 162, 175 and 164 against 171, 163 and 175, on 11 small scenarios. It was a preloaded library, and never in the tree. |
| Each thread reuses the small block that it freed last (1bbe297a) | The allocator had a tenth of a patch's samples | Those samples went, but the time was the same to within 4% either way, at a low level of optimisation. Taken out. |
| Merging levels of up to 2 million terms, by `merge_limit_terms` | Each shard repeats the same cells | 5 of 17 scenarios were about twice as quick, but the levels took up to 7 s in place of 1 to 2 |
| Patching from a quarter of the size, by `long_scan_terms` | | No difference beyond the noise |

## Not solved

- **200 is far off.** A small patch still takes 3 ms and a trivial scenario 0.5, so one core answers about 2,000 a second. The profile is flat: the audit log has 9%, names 7%, parsing 6%, the
  socket 7% and switches 11%. Half of a patch is the executor preparing each of 16 frames. Only plans and kernels that are cached by shape would change that.
- A scattered change below an aggregate with many groups is not sorted for, since that aggregate needs the order.
- Divisions by 12 or 60, and a measure that is only compared with bounds, still do not [fold](folding.md).
- In one run of 44 captures, the dearest took 11 and 7 times its query. Two plain queries took over 3 times DuckDB's time.
