# The evaluator

**The problem.** A scenario was answered by one of three strategies, chosen by estimates before any row was read. On `cliffs`, the
profiles and `EXPLAIN` showed three faults. A correction could run, give up, and be followed by a scan (`a_card_for_one_shipper`). Only the
outermost sums had a stored result, so one new plan had `best_plan` price all 200 again. And every column was computed if one changed.

Times are the CPU milliseconds of a node on one core, at 5 million rows: the median of five requests with fresh values, each after a pause.
The machine's load was 100 to 600 on 32 cores, and one binary's times moved by up to 2× between runs. An empty scenario takes about 1.5 ms.

## What a change is

| Option | |
|---|---|
| Z-sets: `ΔL ⋈ R′ + L ⋈ ΔR` | What the corrections did. It makes pairs of an old row and a new one, which cancel. Those can fail, and can pass for an extreme. |
| One condition that bounds all changed rows | Not built. With two changed tables it is an `OR` across a join, which no scan can use. |
| **Kept, removed and added rows** | Each is a true part of the rows before or now. Bounds ride along, for partitions and rankings. A refresh has the same three: a masked layer, the mask's rows, and a new layer. |

Everything that runs is an ordinary plan. An executor of deltas would save the planning of each step, about 0.4 ms, but would need
its own receipts, retries, memory and arithmetic. It was not built.

## Subtracting without doubt

The corrections gave up on a sum of zero, a lost extreme, and a sum that might have lost its longest places. Totals now count rows and
values, and group by the places of a `numeric` and by a `DISTINCT` argument. A group that loses its extreme is computed again by its key. Sums of
floats and intervals are not patched, and nothing is above an operator that may choose among equals.

Totals are cached, and not committed. Each cached level needs its own anyway, and older captures have none. After a commit they are made in
the background, which is one more scan of each long level that `CREATE CAPTURE` does not wait for, and does not count.

A ranking used to store each run's best. It now keeps its first rows, one in 128. A thousand would have been too few where the heaviest
callers, who have all the first days, are the ones that change. That is reasoned, and was not tried.

## Patch or scan

| Option | |
|---|---|
| Estimates | What there was. Of `customer_id % 2 = 0`, or of a skewed key, they know nothing. |
| Count the changed terms | Not built. It is exact, but costs a search and a round to every shard, as the patch itself does. |
| **Count in a cached sample**, and in all of a small table | Microseconds, for any condition. |

The first sample had single terms, and that was wrong. The executor computes strips of 32, so a scattered seventh costs as much as
all, twice. With each way forced in turn:

| | Changed terms | Scan | Patch |
|---|--:|--:|--:|
| `reprice_one_plan`, in runs | 0.6% | 26 | 5 |
| `close_a_family`, in runs | 22% | 25 | 19 |
| `no_weekends_in_autumn` | 9% | 46 | 24 |
| `tighter_cartons`, scattered | about a half | 17 | 39 |
| A tariff for all farms, and estimated readings deleted | 16% | 40 | 88 |
| `move_listed_customers`, on 200,000 terms | 3% | 4.1 | 4.7 |

So the sample is now of whole strips, and a plan of under about 2 ms is simply run. The weights of operators are guesses, good to about 3×.
That took two scenarios of other workloads from 56 and 80 ms to 27 and 29. **It has not mended the two losses above.** Their terms do lie together,
but the executor must read a column to find them, which is priced as if it could skip runs.

## What it gained by itself

7cafeedf against the evaluator with the level cache and the older kernels. These read the same level in both. The evaluator's build
had only its executor fully optimised. Two runs of it are given.

| | Before | With it |
|---|--:|--:|
| `open_a_locker` | 585 | 7, 13 |
| `a_card_for_one_shipper` | 170 | 9, 15 |
| `a_levy_on_cartons` | 1,182 | 66, 72 |
| `launch_a_plan` | 79 | 7, 13 |
| `rents_rise_in_a_county` | 577 | 56, 92 |
| `one_pact_pledges_more` | 57 | 8, 13 |
| `one_very_long_call` | 31 | 5, 6 |
| `listed_shippers_go` | 100 | 26, 51 |
| `retain_those_at_risk` | 18 | 10, 13 |
| `lose_listed_customers` | 29 | 28, 30 |
| `refund_listed_calls` | 8.4 | 6.4, 10 |
| `move_listed_customers` | 4.6 | 4.3, 7.3 |

A scenario that changes most terms gains nothing here, and more than half of the slow ones do.

Three alternating runs of b3086fd and 818e1967, which also has the level cache and the new kernels, on the 43 scenarios of Larkspur and `tariffs`:
13 are quicker by over a fifth, and these 7 slower. The first four are scans, which the evaluator leaves as they were.

| | b3086fd | 818e1967 |
|---|--:|--:|
| `everything` | 10, 15, 10 | 27, 28, 23 |
| `touch_every_term`: Larkspur | 15, 24, 13 | 42, 40, 34 |
| … `tariffs` | 26, 44, 26 | 43, 37, 38 |
| `reprice_every_plan` | 49, 60, 62 | 97, 73, 102 |
| `move_listed_customers` | 4.2, 5.1, 3.4 | 4.7, 5.9, 6.2 |
| `itemised.refund_listed_calls` | 5.9, 8.3, 5.4 | 8.9, 9.3, 11 |
| `lose_listed_customers` | 26, 22, 28 | 45, 38, 46 |

## What failed

- Comparing every edited table cost 0.8 ms where a statement plainly changes all its rows. Such columns are now known from the text.
- Listing the changed partitions by all their keys found 73,728 in vain, for 31 ms. Now one key is listed, and only if the sample does not
  show that the condition varies within it.
- Changed groups were taken to be free. A patch of 179,000 took 80 ms, where its terms explained a tenth.
- A `DISTINCT` count with too many values to keep as keys left the sum beside it to a scan: 1,300 ms. Kept as a plain result, that is 14.
  A scenario that can change such a count still scans.
- A parameter in a join's key was not filled in before the keys were listed. The fuzzer found that with wide shapes, and on a cluster.

## Not solved

- A patch has a floor of about 4 ms, of which 1 is planning and 1.5 is the request. Plans by shape would lower it.
- Removed terms were read too, and each coordinator took its own samples. See [slices](patching-less.md) and [owners](cache-owners.md).
- A parameter in a join's condition, and a `FULL JOIN`, mean a scan.
- `SWEEP` in one plan and `WHY NOT` still scan.

## All the changes together

90938c1c has this evaluator, the [kernels](cells.md), the [cache of levels](level-cache.md) and the [folding rules](folding.md). It ran in turn with b3086fd, three times each,
on a machine with nothing else on it, at 5 million rows with one core for each capture. The figures are gains over a DuckDB rerun. The work was tuned on these workloads.

| | b3086fd | 90938c1c |
|---|--:|--:|
| All 67 scenarios, the median | 18.3, 18.8, 18.4 | 65, 52, 58 |
| … on the first request | 17, 19, 19 | 43, 43, 37 |
| … the slowest tenth | 1.6, 2.1, 1.7 | 6.0, 6.3, 5.5 |
| Slower than the rerun | 4, 5, 4 | 0, 0, 0 |
| A parcel carrier's 24 | 2.7, 2.6, 2.5 | 35, 27, 32 |
| The tariffs' 25 | 39, 38, 40 | 48, 41, 34 |
| Larkspur's 18 | 129, 127, 147 | 128, 114, 118 |
| `revenue.everything` | 25 to 34 | **7 to 11** |
| `revenue_fine.touch_every_term` | 15 to 18 | **5 to 7** |

Nearly all the gain is the parcel carrier's. Broad scans lost: `the_yearly_rise` fell from 18 to 8, and `chute_loads` from 2.1 to about 1.3.

## On two other businesses

A grocer and a cloud provider, with ten captures and 39 scenarios, were written before the evaluator and kept back until 818e1967. Each line is one run at 5 million rows
on one core of a busy machine, as gains over a DuckDB rerun. They were not repeated in turn, so trust them to a factor of about 1.5.

| | Median | First request | Slowest tenth | Slower than the rerun | A capture, in plain queries |
|---|--:|--:|--:|--:|--:|
| b3086fd | 42× | 41× | 3.2× | 3 | 2.8× |
| 818e1967, which had not seen them | 57× | 41× | 3.2× | 3, one of them timed out | 3.3× |
| 90938c1c, which had | 57× | 55× | 6.0× | 1 | 3.2× |

**That is far from 200×.** A rerun here takes 0.2 to 0.4 s for most, so 200× leaves 1 to 2 ms, which is below a patch's floor. The slowest are broad changes to rounded prices, which scan.

## All of it against the release, with a business that nobody tuned on

645601c8 and b3086fd in turn, three times each, on an idle machine: 5 million rows, seed 6401, one core for each capture, and gains over DuckDB on one thread.
The 24 scenarios of the ride-hailing business were written for this run, by a model that wrote none of the engine's changes. Each pair is old, then new.

| | Median | | Slowest tenth | | First request | |
|---|--:|--:|--:|--:|--:|--:|
| **Ride-hailing** | 153, 165, 160 | 155, 160, 172 | 16 to 18 | 28 to 33 | 120 to 138 | 117 to 152 |
| The five causes | 2.7, 2.8, 2.8 | 48, 41, 47 | 0.3 to 0.4 | 4.3 to 5.0 | 2.6 to 3.4 | 14 to 16 |
| Tariffs | 40, 42, 43 | 44, 43, 48 | 5.9 to 6.4 | 4.6 to 6.1 | 26 to 36 | 34 to 40 |
| Larkspur | 141, 133, 135 | **113, 113, 106** | 25 to 26 | **8.9 to 12.5** | 131 to 146 | **100 to 117** |

**The untuned median did not move, and Larkspur lost in every run.** Only the slow end gained. Our guess is that the median scenario had a small level already, and is bound by a request's fixed cost, which has not fallen.
Nothing was profiled, and no single scenario's time was kept.
