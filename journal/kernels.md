# Where a scenario's nanoseconds go

This was measured in [version 0.3](version-0.3.md). The kernels were carried over; its corrections and its budget for levels were not. [cells.md](cells.md) tells what has replaced its sums.

**The problem.** Version 0.2 missed 18 of the 25 scenario targets of the `tariffs` workload. We guessed that the arithmetic was to blame, and
that kernels for narrow integers or fused loops would mend it. We timed the loops alone before building either.

All times are the least CPU time on one core of a 2.6 GHz Xeon that others kept busy, for 15 million calls. The same run varied by up to a half.
Those called *replayed* are of the term executor alone, run again and again on the stages and segments that the service had given it.
The figures [against the targets](#against-the-targets) are from a quiet machine.

## The arithmetic was not the cost

| A loop over 512 rows in the first-level cache, ns a row | AVX-512 | AVX2 |
|---|--:|--:|
| Multiply two floats | 0.06 | 0.11 |
| Round, and look for doubts | 0.15 | 0.30 |
| Both, and convert to integers, fused | 0.19 | 0.41 |
| Look up a float of 64 bits by a code | 0.30 | 0.52 |
| … of 32 bits | 0.27 | 0.50 |
| … an integer of 32 bits | 0.36 | 0.50 |
| Add to a slot | 0.66 | 0.76 |

Fusing two steps spares a tenth of them, and a look-up costs the same at any width. So **there are still no narrow kernels and no fused steps.**
The profile of a rounded charge showed the rest: two look-ups a term, values repeated for each month of each customer, doubts sought a row at
a time, and about 8 µs for each chunk, to compile the expression and to compute its few doubtful rows.

| Rows in a chunk, replayed ms | 4,096 | 16,384 | 32,768 |
|---|--:|--:|--:|
| `itemised.cut_prices` | 72 | 50 | 46 |
| `dearest_days.cap_every_call` | 184 | 162 | 178 |
| `over_the_bundle.bigger_bundles` | 245 | 184 | 227 |

Small chunks pay that cost too often and large ones leave the cache, so no size would do.

## What was built (531e764)

- **A sum that is not linear is compiled once for a segment** and fed blocks as they are unpacked (`exact::Stream`, `aggregate/computed.rs`).
  Doubtful rows wait until the end. Two columns of one dimension share one look-up. A sum that may be NULL still goes by chunks.
- **A nested dimension keeps its own runs,** so what a customer decides is repeated once a customer, and a filter on customers never looks at their months.
- **A join on a constant** makes constants of its partner's columns. It used to be made row by row, which is most of what `retain_those_at_risk` cost.
- **A stored column remembers where it rises and falls,** so a window knows that its rows are in order without unpacking their keys.
- **Filters compress** with AVX-512, in place of listing rows and looking them up.

| Replayed ms | 0.2's kernels | Now | Now, built without AVX-512 |
|---|--:|--:|--:|
| `itemised.cut_prices` | 64 | 38 | 43 |
| `itemised.retain_those_at_risk` | 18 | 5.2 | 6.0 |
| `over_the_bundle.bigger_bundles` | 228 | 133 | 161 |
| `dearest_days.cap_every_call` | 177 | 162 | 202 |
| `best_plan.reprice_every_plan` | 162 | 149 | 179 |
| `time_of_day.every_parameter` | 59 | 54 | 64 |
| `who_calls_whom.move_half_the_customers` | 58 | 51 | 56 |
| `wholesale.change_carrier_and_plans` | 9.4 | 8.6 | 9.4 |
| `revenue.everything` | 10.8 | 9.5 | 13.3 |
| `revenue_fine.touch_every_term` | 25 | 21 | 27 |

## Rows that came in no order

With the calls shuffled and loaded as 64 files, all answers were the same, and most times too. Two things were not. A list of 500 ids took 28 ms
in place of 6, since ids that do not ascend must all be read; they are now sifted in vectors. And the running sums took 310 ms in place of 150:
calls in the same second had kept their order of loading, so every chunk was sorted again. The encoder now breaks such ties by the whole keys.

## Numbering groups

The table executor numbers a stream of rows, in words whose layout widens as it must. The term executor sees all its rows at once, and makes words
so dense that an array can stand in for the hash table. We put the first in the second's place (cfedafe,
with `WHATIF_TRIAL` set):

| Replayed ms | Dense words | The stream's |
|---|--:|--:|
| `dearest_days.cap_every_call` | 166 | 401 |
| `dearest_days.one_very_long_call` | 7.2 | 9.8 |
| `with_demand.raise_prices` | 16 | 19 |
| `invoices.free_short_calls_and_move` | 16 | 17 |

So both ways of making words stay. They now lie side by side in `keys`, and share one hash table.

## Against the targets

These are of 6d3daef, on an otherwise idle machine with 32 virtual cores of an AMD EPYC, and are what a client waits, in ms. Each is one run.

On one core, the acceptance check asked each scenario five times, in turn with DuckDB, and found every answer right. Twelve such checks ran side by side, on cores of their own.
On 32 cores there were 120 million calls and 32 shards. Each scenario was asked seven times in a row, and one answer was held to our own rerun, not to PostgreSQL.
There the target is half the gain, or 6 ms. **Ten of the 25 are met on one core, and eight on 32.** None takes as long as our own plain query.

| Capture | Scenario | Target | One core | Gain | 32 cores | Gain |
|---|---|--:|--:|--:|--:|--:|
| `itemised` | `cut_prices` | 50× | 49 | **35×** | 27 | **21×** |
| | `reprice_one_plan` | 200× | 6.5 | 217× | 4.8 | 119× |
| | `apply_the_price_sheet` | 100× | 47 | **31×** | 29 | **20×** |
| | `retain_those_at_risk` | 150× | 11 | **137×** | 15 | **39×** |
| | `close_a_family` | 50× | 46 | **31×** | 30 | **19×** |
| | `refund_listed_calls` | 150× | 5.7 | 247× | 5.0 | 116× |
| | `touch_every_term` | 30× | 48 | 30× | 34 | 17× |
| `dearest_days` | `raise_a_family` | 300× | 26 | **81×** | 131 | **10×** |
| | `one_very_long_call` | 300× | 15 | **164×** | 30 | **46×** |
| | `waive_the_heaviest_callers` | 300× | 16 | **120×** | 37 | **37×** |
| | `cap_every_call` | 25× | 243 | **9×** | 148 | **9×** |
| `time_of_day` | `earlier_evenings` | 200× | 1.4 | 803× | 0.9 | 678× |
| | `lunch_surcharge_since` | 200× | 2.1 | 567× | 1.2 | 538× |
| | `every_parameter` | 50× | 67 | **17×** | 40 | **16×** |
| `wholesale` | `change_carrier` | 300× | 2.0 | 725× | 1.7 | 385× |
| | `change_carrier_and_plans` | 300× | 13 | **110×** | 15 | **46×** |
| `who_calls_whom` | `cut_prices` | 200× | 1.6 | 1,441× | 1.2 | 893× |
| | `lose_listed_customers` | 200× | 24 | **89×** | 27 | **41×** |
| | `move_half_the_customers` | 25× | 66 | 30× | 366 | **3×** |
| `best_plan` | `launch_a_plan` | 1,000× | 15 | 1,602× | 95 | **143×** |
| | `reprice_every_plan` | 300× | (171) | **(134×)** | 143 | **95×** |
| `over_the_bundle` | `cut_prices` | 2,000× | 1.4 | 7,336× | 0.5 | 13,346× |
| | `bigger_bundles` | 150× | 175 | **61×** | 422 | **17×** |
| | `one_kind_is_free` | 150× | 189 | **58×** | 306 | **23×** |
| `with_demand` | `raise_prices` | 50× | 23 | **13×** | 557 | **1×** |

The check was stopped before `reprice_every_plan`, so the figures in brackets are CPU times from the busy machine.

**The misses on 32 cores were not profiled.** Eight times the rows on 32 times the cores should take a quarter of the time. The scans take about 0.6, and
`raise_prices`, `move_half_the_customers`, `launch_a_plan`, `raise_a_family` and the running sums take far longer than on one core. We suspect stages that run once, on one
thread, and each shard's own copy of the customers called.

### Larkspur against 7c01512

The two ran in turn on that machine, twice each, on one core. The second run of 6d3daef had eight more checks beside it.

| ms | 7c01512 | 6d3daef |
|---|--:|--:|
| `revenue.cut_prices` | 1.3, 1.5 | 1.5, 1.7 |
| `revenue.everything` | 13.3, 14.2 | 14.8, 15.8 |
| `revenue_fine.refund_listed_calls` | 4.6, 4.7 | 7.3, 6.5 |
| `revenue_fine.touch_every_term` | 25.9, 24.7 | 29.2, 28.3 |
| `invoices.bigger_bundles` | 9.5, 10.0 | 8.4, 10.0 |
| `invoices.free_short_calls_and_move` | 19.6, 19.6 | 25.8, 27.0 |
| Forty `touch_every_term` at once, least and most of eight | 920 to 1,523 | 1,151 to 1,783 |
| One plan's rate on `invoices`, the mean of all 200 | 9.7, 14.2 | 3.4, 2.9 |
| … all 200 in one `SWEEP`, least and most of six | 1,765 to 2,600 | 63 to 161 |

All 18 meet their targets. **But the median one still takes about 1.2 times as long as it did.** In the linear scans, look-ups are a fifth of the time and the sums of runs
an eighth, in passes that [combs](runs.md#what-it-costs-larkspurs-linear-sums) made one. Adding numbered runs in vectors gained a few hundredths. The small scenarios
lose 0.2 to 0.5 ms, and the profile of one is flat.

## What still misses on one core, and why

Shares are of the replayed profile.

| Scenario | Where the time goes | Also tried |
|---|---|---|
| `itemised`: `cut_prices`, `close_a_family`, `apply_the_price_sheet` | Float steps 22%, the look-up 19%, repeating 12%, sums of runs 9%; the rest is work for each of 600,000 runs. | Chunks, as above. The hand-made program needs a level of 5 million terms, which [cost more than the whole budget](factorised.md#levels-within-a-budget). |
| `retain_those_at_risk`, `reprice_one_plan` | Whole blocks are unpacked for runs of 300 terms, once as they are now and once as they were. | [Separate plans for before and now, and swapping runs.](factorised.md#corrections-or-only-swapping-runs) |
| `cap_every_call` | Sums by group 10%, numbering 10%, timestamps 8%, and a dozen passes of 2% to 6%. | The other numbering, and other chunks. |
| `raise_a_family`, `one_very_long_call`, `waive_the_heaviest_callers` | The 50 best customers' calls, the bests, and a join index of all customers for each shard. | Restricting the customers too. |
| `every_parameter`, `change_carrier_and_plans` | Adding to slots 25% to 36%, finding the slots 12% to 19%. | Neighbouring slots for a run, looked up once a run: under a tenth. |
| `lose_listed_customers` | Reading 10 million codes of the customer called 30%, picking 15%. There is no index on that side. | A look-up table made once and not for each block: 19 ms to 17. |
| `reprice_every_plan` | Five float steps for each of 120 million pairs 41%, repeating 12%. | Fusing, timed above; other chunks. |
| `bigger_bundles`, `one_kind_is_free` | The running total 8%, filters 9%, two additions to slots 12%, and twenty smaller passes. | Checking the order chunk by chunk, as 0.2 did; other chunks. |
| `raise_prices` | Sorting and windows over 150,000 rows 32%, the last aggregate 33%, 200 powers 13%. | Only the other numbering. |

Each of these is a pass of 0.1 to 0.7 ns too many, and no one pass decides. The hand-made programs are single loops.
