# Terms in runs

**The problem.** Terms lay in *combs*: 32 rows with 32 consecutive codes, added to their slots as one vector by a loop in AVX-512
intrinsics ([evaluation.md](evaluation.md#combs)). That served one shape, a linear sum by the largest dimension. Anything else
(a rounded charge, a window, as many groups as terms, a filter on customers) gained nothing from it, and cost 50 ns a term.

**The choice.** A segment's terms are sorted by one dimension, whose codes become run lengths (`term_executor/src/runs.rs`).

All times are the least CPU time of the node, in ms, on one core of a 2.3 GHz Xeon with load averages of 40 to 60, for 15 million calls.

## What it costs Larkspur's linear sums

| | Combs (7c01512) | Runs, a scalar running total | Runs, eight running totals in a vector |
|---|--:|--:|--:|
| `revenue.everything` | 11.4 | 19.2 | 15.3 |
| `revenue_fine.touch_every_term` | 21.6 | 43.3 | 35.3 |
| `revenue_fine.win_back_and_move` | 5.6 | 7.2 | 4.4 |
| Bytes of `revenue_fine`, millions | 86.5 | 86.3 | 86.3 |
| Capturing it, CPU seconds | 2.96 | 2.98 | 3.35 |

**Runs are slower here than combs were.** The comb's loop unpacked, tested, looked up and added in one pass; runs take four, in portable Rust.
The scalar total was never committed.

## Against the order of loading

The example `chains` builds both layouts (`--loaded`). These are the least of 21 passes, in ms, in two runs each with version 0.3's kernels.

| | In runs | As loaded |
|---|--:|--:|
| Every call's discount (`calls`) | 31, 28 | 52, 63 |
| A folded level of 4.7 million terms (`folded`) | 14, 15 | 23, 22 |
| 500 listed calls (`listed`) | 3.6, 1.7 | 1.4, 1.1 |
| Customers' months (`customers`) | 3.0, 2.7 | 2.5, 2.4 |
| Bytes a call | 5.3 | 4.7 |

Runs win the long scans, and lose on listed ids and on terms that are one to a run. They take about twice as long to encode.

## What it gains the tariffs

Runs are kept because of what they allow (b954bfa, 83aa773, a4f1158):

- A filter or a join on the sorted dimension skips whole runs, and that dimension's values are computed once a run.
- An aggregate or a window whose keys include it is computed a chunk at a time, with no table of all groups (`frame/partitions.rs`).
- A cross join with a small table lists no pairs, and a range join is a few lookups in turn (`join.rs`).

The right column is 03af229, under load averages of 60 to 200, when the same scenario's time varied by up to 2×. It also has
[floats](floats.md) and the factorised plans of b37601e, and we did not measure their shares apart.

| | 7c01512 | 03af229 |
|---|--:|--:|
| `itemised.cut_prices` | 381 | 56 |
| `itemised.touch_every_term` | 607 | 60 |
| `dearest_days.raise_a_family` | 1,234 | 264 |
| `time_of_day.every_parameter` | 101 | 56 |
| `who_calls_whom.lose_listed_customers` | 415 | 60 |
| `best_plan.launch_a_plan` | 4,380 | 190 |

**Most of these still miss their targets.** A rounded charge takes 4 ns a term here, where the trial's loop takes under 1 on a quicker processor.

## What was left out

- **Sorting within a run by a computed key,** such as the day. A window sorts each chunk that it finds unsorted instead.
- **Tuning.** The size of slices, and the least run that is worth repeating a value for, were set by profile and not swept.

[kernels.md](kernels.md) goes on from here.

## Declining an operator

The term executor used to give up a whole stage on any error, and the table executor ran it again. So an error of the data cost two runs, and one
large join lost the gain of everything below it. Now its errors stand, and it declines only the operators that do not fit memory (9c99126, `decline.rs`).
What it computed below them is not counted against any budget while it waits for the table executor's permit.

## From outside

The acceptance check of speed, on 691e46e, ran once with load averages of 170 to 360, so its times are rough. All of Larkspur's scenarios met
their targets: `everything` had 62×, and `touch_every_term` 67×. **Capturing `revenue_fine` took 3.7× the plain query's time, where 3× is allowed,** and
`revenue` 2.8×. No one function has a tenth of that capture's profile. Of `itemised`'s seven scenarios, two met their targets, and of `dearest_days`' four, none.
