# The short path from a statement to its rows

**The problem.** The median speed-up on TPC-H and the two tariffs was 39×, where 50× is asked. DuckDB reruns half of TPC-H in 30 to
80 ms, and a scenario over five terms took us 1.2 ms. So the median is decided by what *every* scenario costs, and not by the scans.

Unless it says otherwise, a figure is a median of 11 to 41 scenarios from Python, each after a DuckDB query on another core, on a
2.3 GHz Xeon. That machine was shared and often overloaded, and its times drifted by a half. So variants ran in turn on one core.
Two copies of one program still differed by up to a tenth, and smaller gains than that are known only from the clocks inside.

## Where a millisecond goes

| At 9cee608, ms | Cold | Back to back |
|---|--:|--:|
| An empty statement: the client, two sockets, and waking two cores | 0.39 | 0.09 |
| `SELECT 1` | 0.85 | 0.19 |
| `q4.values`, five terms | 1.18 | 0.29 |

Three quarters of the time is therefore cold caches. After a sleep of 50 ms, a chain of dependent loads took 80 to 110 ns a line, and
320 to 430 ns where each lay on a page of its own; before it, 5 and 30. Four small scenarios between them run through 1,500 functions on 1,100
pages, and outside the kernel only the allocator has over 4% of the samples. **What a scenario costs is the amount of different code that it runs.**

We had suspected socket writes, waking threads and DataFusion's planner. There is one write, one hand-over and no DataFusion.
Clocks inside the node, on `q4.values`, in µs:

| | Before | After | What changed |
|---|--:|--:|---|
| Tokens, and parsing the statements | 94 | 95 | |
| Parsing and binding `SELECT * FROM q4` | 112 | 36 | It needs no tree (1d36dc8). Looking up the name is counted here. |
| Binding the statements | 35 | 40 | |
| Admitting them | 74 | 24 | No trial is planned only to find it needless (6fd84e0). |
| Route, plan and stages | 70 | 68 | The capture's plan is not spliced into a bare scan (1d36dc8). |
| Opening the terms | 45 | 10 | A segment in memory needs no look at its file (cb73def). |
| To the lane's thread and back | 61 | 60 | |
| Evaluating | 160 | 156 | |
| The log, and freeing | 48 | 8 | A query is logged after its rows are sent (084c7e3). |
| All else, with the socket | 186 | 184 | |
| | **885** | **681** | |

What the first user of some code no longer pays for, the next one does, which is why binding and routing got no quicker. Two
changes came later and were not clocked alone: a statement's id and span are made before it arrives (084c7e3; they took 33 µs), and a
dozen rows are sorted without Arrow (8c3a080; it took 26 µs).

## What was tried and left out

| | Gain | Why not |
|---|---|---|
| Our own tokenizer and expression parser for plain text, held equal to `sqlparser` by random tests (e79ad05, out again in 442ee2b) | Not timed alone. At most the 95 µs above, or 140 with a function call. | The project does not keep a SQL parser of its own. |
| Evaluating small plans on the network's thread | 50 µs, 5% | Nothing cheap bounds a plan's time: few rows can have long values or a large product, and a sweep asks thousands in a row. It would trade a promise for a twentieth. |
| A cache in front of the allocator that hands out the block last freed | 0 to 55 µs | Unsafe code under everything, for 3%. |
| Prefetching the 5,000 lines of code that the profile had seen, when a request arrives | 50 to 75 µs | We expected 400. Whole functions, 2 MB, gained nothing. And the list would have to be remade with every build. |
| The code on huge pages, copied | 50 to 90 µs | Each node would hold 120 MB more. Mapped from the file, no gain could be told from the noise. |
| One codegen unit for `exact`, `algebra`, `language`, `evaluate` and `provenance` | 3% | It about doubles their time to compile. With `engine` and `server` too it gave 5%, and a build of our crates took 195 s for 116. |
| Those that plan, optimised for size | 10% *slower* | Less inlining means more functions, and each is a miss. |

Link-time optimisation was not tried: each test program that links DataFusion would pay for it, and CI has six minutes to spare.
Nor was a cache of plans by a statement's shape. A literal's value decides its type, what folds, and whether a trial is needed, so
little after parsing could be kept.

An incremental build is 15% slower here than a plain one. Time only the latter.

## The scenarios just under the median

| | Before, ms | After | |
|---|--:|--:|---|
| `q18.filters` | 45 | 1.0 | `HAVING sum(…) > $quantity` was pruned to the declaration only at the finest level, where the sum is live and cannot be. Now a coarser level prunes its groups, and the semi join's left side is confined to what is left (f42e680). |
| `q18.joins` | 39 | 2.1 | The same. 3.2 million terms became 13 and 163 thousand. |
| `q10.values` | 3.7 | 2.9 | Six columns were copied for 38 thousand groups, of which 20 were wanted (727de6e). |
| `rebated.richer_rebates` | 2.9 | 2.3 | A product with five rows listed 100 thousand pairs. Now each of the five is a set of constants (727de6e). |
| `q19.values` | 2.6 | 2.4 | Rows are sifted against a sparse set of keys before they are looked up (f6d23d9). This is hardly above the noise. |

The first two rows are the least of five, back to back. That change at first made `q18.values` slower, 95 ms for 53: its route went down to
the confined level, and so summed six million terms twice. A route now stops where the next level would read a quarter more.

## Before and after

`python -m speed run --jobs 8`, with the two commits in turn on an idle AMD EPYC of 32 cores. Every answer was right. The later
commit also has the first of [the combs](evaluation.md), which are for long scans.

| | 9cee608 | 2d34204 |
|---|---|---|
| The median of 81 scenarios | 41.8×, 36.0×, 38.8× | 56.2×, 52.4×, 52.6× |
| … of TPC-H's 66 | 28.2×, 27.5×, 22.9× | 29.8×, 36.3×, 36.9× |
| The worst | 1.7×, 1.3×, 1.3× | 1.6×, 1.6×, 1.9× |
| `q5.values`, ms | 1.21, 1.44, 1.44 | 1.03, 1.08, 0.94 |
| `q4.values`, ms | 1.36, 1.16, 0.99 | 1.11, 1.19, 0.82 |
| `q10.values`, ms | 4.7, 4.8, 4.1 | 2.9, 3.3, 2.5 |
| `q3.filters`, ms, which nothing here helps | 2.8, 3.2, 3.0 | 2.8, 4.0, 2.6 |

In the second run of 2d34204, Larkspur's `everything` had 39× of its 50×; it had 60× and 71× in the others, and 41×, 64× and 44× before.

On the Xeon, once it was idle, 93ed84e gave 50.7× (four side by side), 49.5× and 52.8×. One run of 9cee608 between the last two gave 40.5×. The
median of the 30 scenarios with under 5,000 terms was 1.35, 1.30 and 1.21 ms, against 1.53.

**So the median is on the line, and one run in six missed it.** We had hoped for 70×. That would need about 0.75 ms for the smallest
scenarios, half of which an empty statement takes. Short of that, the median rises only as large scenarios get small levels. `q13.rows` inserts
two customers and joins 1.6 million terms, because orders are not counted beforehand under a left join whose left side can grow. And `q12.joins`
indexes all orders anew each time, though they do not change.
