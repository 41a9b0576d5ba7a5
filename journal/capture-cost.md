# What a capture costs

This was measured in [version 0.3](version-0.3.md). Its budget for levels, its borrowed level and its estimates for corrections were not carried over: the
budget dropped everyday levels, a borrowed level makes a scenario a rerun, and the corrections were about to be replaced. The totals below include them.
Nor was its rule to borrow variables unless they fold 256 times: a statement that ranges cannot prove safe would then read the table.

**The problem.** In 1,000 cases of the cost fuzzer, 49 captures took over ten times their query, the worst 28 times, and 39 of 3,531
scenarios were slower than a rerun. We profiled all 49 captures, and read the plans of the slow scenarios.

Figures are CPU times on virtual machines of 8 cores (AMD EPYC), seven cases side by side, a million rows each. Each is one run.

## Why captures were dear

| Cause | Seen as | Mended by |
|---|---|---|
| A number of no fixed scale, such as `greatest(fee, charge)`, was numbered in a hash table, listed, and hashed as a big integer | the top symbols of the 49 profiles taken together | `segment/staging.rs`: digits and places are packed columns. So are the high bits of wide decimals. |
| The heap was given back after every shard, and touched again | 11% in zeroing pages | `release.rs` waits for large shards |
| Hashing decimals, only to count them | 6%, once the first was mended | The summary counts the packed digits |
| Tables for keys that then proved too many for a dimension | 4%, likewise | A sketch comes first |
| Grouping a million rows into a million terms | a third of some finest levels | An additive aggregate gives up |
| Levels that cost more than the finest | up to 5 times the query | The budget, below |
| The baseline of a ranking, gathered to one node | 1,160 ms, where the query took 140 | Placement, below |

With the first two mended, 510 cases had a median of 3.9×, and still 19× at worst.

**Wrong guess:** that the finest level would have to borrow the table whenever terms are as many as rows. Packing a term costs about
5 ns a byte, and that was never the trouble. Borrowing is needed only for wide tables.

## Why scenarios were slow

| Cause | Mended by |
|---|---|
| Terms held both `facts.accounts_id` and `accounts.id`. They lay in shards by the first, and a window or a group by the second gathered them all. | `split/twins.rs` stores one. The stage planner also follows copies of a key. |
| A key that was still to be computed, such as an hour, counted as unique. A join on it alone went first, and multiplied the terms 36 times. | The join order writes the key out. |
| Small tables were multiplied with each other first, in every shard. | Over terms, such a product counts as dear. |
| A correction took "a sixth of the plans" for "a sixth of the runs", though every run has some of them. | Estimates know which table refers to which. |
| The detour through a coarser level made a product that the finest level avoids. | It is not taken. |
| A key that a statement had made constant was looked up for each term. | It is looked up once. |
| A scenario left one side of a join empty. The rerun then read nothing, and we read all terms. | The term executor skips the other side too. |
| A correction merged its change into 100,000 small groups, found one in doubt, and gave up: 300 ms before a scan of 12. | Each changed group counts towards its cost. |

## The budget

It was three units for each row and one for each term, whatever the query. But a query over three columns takes 17 ns a row, and one with
a window 250. `levels/work.rs` now estimates the query, and gives the coarser levels what the finest leaves below a ceiling.

| Option | |
|---|---|
| Measure the time | Not built. The query is never run, so only the capture's own passes could be timed. And the same data would get other levels on a busy day. |
| Estimate the query from below | Built first. It was 2 to 8 times too low for most queries. `revenue_fine`, `who_calls_whom` and TPC-H's `q21` lost levels, and their scenarios became 8 to 170 times slower. |
| **Estimate it fairly, and keep the ceiling under ten** | The rates come from a fit to 510 queries. 98 in 100 of those took between 0.6 and 2.9 times the fit. |

A fresh virtual machine pays dearly for memory that it has never touched: up to 39% of a capture, or none, from run to run. That is most of
the spread at the top, so the first 14 MB of terms are charged three times.

## Wide tables

`DELETE FROM sales` without `BY` lets a statement read every column, so the terms kept them all, and no budget for levels could bound
that. Now the tables' own files are a level (`levels/borrowed.rs`), and the terms carry only the further columns that they can afford.
A scenario on any other column takes as long as a rerun.

## The outcome

| Fresh seeds | Commit | Capture's time: median, worst | Over 10× | Scenario's gain: median, worst | Reported as slow |
|---|---|--:|--:|--:|--:|
| 1,000 from 50000 | d818ea3 | 3.8×, 28× | 49 | 8.0×, 0.1× | 39 of 3,531 |
| 1,000 from 70000 | 014d897 | 2.3×, 8.4× | 0 | 9.1×, 0.2× | 2 of 3,534 |
| 996 from 71000 | 014d897 | 2.2×, 9.1× | 0 | 9.3×, 0.9× | 0 of 3,532 |
| 1,000 from 80000 | 245867d | 2.4×, **10.2×** | **2** | 9.1×, **0.5×** | **2** of 3,549 |

The two of the second run were the last two causes above. The fuzzer allows 15% for noise. Four cases of the third run were lost: a client found
its table there already, as it would if two nodes had drawn one port.

**So the last run misses both promises, twice each.** Each of the four was within its limit when run once more on another machine, and so has too thin a margin.

| Seed | Reported, ms | Again | Where the time goes |
|---|--:|--:|---|
| 80195 | capture 164, query 16 | 5.1× | The finest level: 14 MB of terms, for a very cheap query |
| 80898 | capture 548, query 54 | 6.3× | The finest level: only 38,000 terms, so in making them and not in storing |
| 80364 | scenario 109, rerun 90 | 1.5× quicker | A range join on a changed column lists its pairs |
| 80626 | scenario 13, rerun 7 | 1.1× quicker | The answer is empty, and the rerun finds that out as soon |

## Not solved

- The ceiling rests on estimates, and the finest level is made whatever it costs. So nothing enforces ten times. Borrowing the tables
  whenever that level is estimated too dear would, but would make every scenario a rerun.
- A correction that gives up is paid for in full, before the scan. Nothing stops it while it runs.
- The planner never prefers a rerun to terms that could answer.
- Five estimates of the terms in 3,000 were over ten times too high.
- `lanes` takes 250 MiB to capture where it took 124, and `q16.values` about 20 ms where it took 9. Neither was looked into.

## The budget dropped an everyday level on a cluster

It was tuned on lone nodes. On five, where merging a level costs more, `revenue` lost the level for discounts, so one everyday scenario in seven
read 3.4 million terms on every node. No test noticed, since the answers were right. `whatif-bench hostile --calls 10000000` did:

| Everyday p99, ms, one run each | Calm | Beside a slow kernel |
|---|--:|--:|
| Version 0.2 | 3.9 | 11 |
| With the budget (18ac005) | 60 | 1,748 |
| With three times the budget on a cluster | 4.1 | 9.4 |

Beside the other hostile statements it was 8 to 43 ms. Three is a guess, and what it adds to a capture's cost on a cluster was not measured. The better
rule would weigh a level by the nodes that it spares. The runs on 200 machines came before this, and whether their captures lacked levels is not known.
