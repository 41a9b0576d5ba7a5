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
