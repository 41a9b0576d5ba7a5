# Terms that could fold

**The problem.** Of 70 slow scenarios from unseen businesses, 15 read a term for each row although like rows fare alike, and 6 repeated
fixed work. We also wrote 36 queries for a retailer and an energy supplier, and read how many terms each kept. Most kept nearly all rows.

## What each rule gains by itself

Each capture was written, or picked, to need one rule. A million rows on one core; the node's CPU time in ms for its first scenario, as the median and
the worst of three. Both builds are at opt-level 1 and from before the cache of levels and the evaluator. They were run one after the other on an
overloaded machine, so trust the terms, and the times only to a factor of two.

| Rule | Capture | Terms before | Terms now | Before, ms | Now, ms | Capture, ms |
|---|---|--:|--:|--:|--:|--:|
| A quotient as a product (`quotients`) | `round(sum(kwh * price / 100 …))` | 999,897 | 56 | 143, 144 | 2.3, 2.4 | 863 → 78 |
| | levies per mille | 1,000,072 | 68,653 | 291, 303 | 39, 39 | 1,198 → 177 |
| Witnesses of places (`places`) | an unrounded sum and an average of percentages | 998,549 | 24,000 | 245, 246 | 14, 14 | 596 → 315 |
| Families of aggregates (`apart`) | two `DISTINCT` counts beside sales | 1,000,000 | 433 | 287, 373 | 2.2, 2.3 | 776 → **1,130** |
| Whole groups (`inner`) | weekly bills, summed | 586,057 | 2,968 | 88, 98 | 2.5, 2.6 | 587 → 256 |
| Whole partitions (`inner`) | a running total for each meter | 1,000,014 | 4,014 | 510, 721 | 2.6, 3.1 | 1,100 → 799 |
| Like rows (`alike`) | the best promotion for each line | 1,000,050 | 370 | 242, 248 | 2.8, 2.8 | 403 → 231 |
| Stored pairs (`pairs`), and `share` | lockers within reach | 27,216 | 77,252 | 284, 303 | 12, 12 | 366 → 354 |
| One table for a `WITH` (`share`) | hourly intake, used twice | 2,000,006 | 1,000,006 | 91, 96 | 55, 57 | 458 → 498 |
| Terms moved at capture (`clustering`) | baskets whose lines span shards | 999,930 | the same | 137, 154 | 20, 29 | 509 → **728** |
| | a live window whose partitions do | 1,000,000 | the same | 124, 132 | 15, 18 | 556 → **717** |

For the later rules only the terms were counted:

| Rule | Query | Before | Now |
|---|---|--:|--:|
| A sort key that earlier ones determine is dropped | `lag` or `row_number` beside a live price | 1,000,000 | 14; 28 |
| … and a sort under an aggregate | `DISTINCT ON` the line | 1,000,050 | 1,970 |
| A left join through likenesses | the best rebate, joined back by id | 2,000,050 | 2,130 |
| … with `row_number` = 1 as a key | the price that was in force, by a subquery with `LIMIT 1` | 2,173,627 | 2,340 |
| A fixed factor leaves an inner sum | all rebates that match a line | 1,000,050 | 1,970 |
| Fixed factors first (`linear`) | `max(quantity * markup * price)` | 997,494 | 258 |
| `coalesce` as `CASE`; casts that only pad | | 28,005; 93,308 | 28; 14 |
| A time that meets a live date is a day | bands of dates that scenarios move | 999,184 | 190,806 |

## Choices

**Quotients.** A product shows other places than the quotient, so the first plan was a proof that the places are the same in all rows. They are not:
they grow as the value shrinks. Hence two rules. Where nothing can see the places the plan is rewritten, which also serves a charge that is rounded in
each row. Elsewhere two witnesses in each term give the places. Exactness is proved when cutting, from the data's ranges and the *types* of
live columns. Checking it for each scenario would prove more, but a failed check would need the rows, and the tables may be gone.

**Keys.** A cut could have presumed that a customer has one plan, and been made again if storing its terms showed otherwise. But it has to guess well when
to try, and that takes the same reasoning about keys as a proof does. So the capture counts the likely keys once, and later cuts use them without the
tables. A refresh that does not start afresh will have to check these keys, and the ranges, again.

**Like rows** could carry a weight through the inner aggregate. Joining the outcomes back takes a second table of terms, but needs no new kind of
aggregate, and lets the usual rules multiply out the measures above.

**A shared `WITH`** is no new operator. Every pass over plans would have had to learn it. The copies are made equal again after pruning, and the
evaluator knows equal aggregates as one.

**Families** had been split only for `DISTINCT`, only in a coarser level, and the count's pairs stayed in the terms. Each family is now aggregated whole, so
one that no live class reaches is stored as its result.

## What went wrong

- Like rows were taken apart without end, since each pass named a new column for the same rank. The fuzzer found it at shrunk thresholds.
- At first the fuzzer never reached the families: in small tables every estimate is the number of rows. Their overheads now shrink with the thresholds.
- We expected like rows to mend "the first chute that fits". They do not: weights and lengths together are nearly as many as the parcels.

## Not folded

The second and third were [folded later](levels-that-may-doubt.md), in cached levels.

- A measure that is only compared with a few live bounds, as in that query. It would have to be ranked among the bounds for each scenario.
- A division by 12 or 60. The remainder could be a key, but the places at which PostgreSQL rounds depend on the scenario.
- Integers such as `quantity * price + fee`, where no two rows can stand for all that might overflow.
- A sum of inner sums over several variables, and a key that determines another only in the data, as a basket does its store.

## A `DISTINCT` count under a `ROLLUP`

Families did not reach it. The binder first groups by all keys and by the counted value, and sums and counts both passed through those groups: 440,000 of them in `supply_base`, where the sums need 144.

Marking those subtotals in the binder would have been simplest. But a capture's plan is compared with its text's at an upgrade, so every such capture would have been put in doubt.
Taking the sums through the subtotals (`through`) would have run the product with the sets for each row. So the cut now gives the sums a copy, and drops from it the keys that nothing reads (`subtotals`).
That has to happen in the finest level: later ones have casts above their sums, which count as able to fail.

At five million rows and in one run each, `cheese_sells_better` went from 50 ms to 4.7 and `an_outlet_changes_division` from 54 to 19. The second build was less optimised around the executor, and most of the 4.7 is that.
The second still regroups a row for each farm, outlet and month. Sets of bits would end that, and were not built. A `min` or `max` beside the count keeps the old way.
