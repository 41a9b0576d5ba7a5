# The fixed cost of a scenario

**The problem.** A gain of 200 over a rerun leaves 0.5 to 2 ms, and the smallest scenarios took 1.3 to 2. [The short path](short-path.md) has the earlier work.
**This work gained about 15%, which is far from enough.**

Times are a node's processor time on one core at 5 million rows, with fresh values, and with the programs asked in turn. *Cold* is after another
process has written 48 MB on that core, and *warm* is back to back. The machine's load was 150 to 240 on 32 cores.

## Where it goes

Shares of 15,000 cold samples at 00dc2947, over the scenarios of five businesses that take under 3 ms:

| Executor | Level, plan and stages | Bind and admit | Audit log | Names | Threads, watchdog | Parse | Rows and socket | Glue |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 31% | 14% | 10% | 8% | 7% | 7% | 6% | 5% | 12% |

We expected hand-overs and the optimiser to lead. But on one core the planning thread already took the next task itself, and `SELECT *` is not optimised at all.
In scenarios of 3.5 to 11 ms, among them the small patches, the executor has 53%, and cloning plans, sizing them and staging about 1.3% each.

| µs at 00dc2947, each after a pause of 0.3 ms | Cold | After a twin process has run the same | After one run of its own |
|---|--:|--:|--:|
| An empty statement | 135 | 126 | 75 |
| `SELECT 1` | 682 | 628 | 411 |
| `revenue.cut_prices` | 1,537 | 1,315 | 983 |

The twin shares the program's pages, so fetching code from memory seems to be only a seventh. The floor is the empty statement and about 100 µs for the terms.

## What each change gained

There was no time for an optimised build of each. So most rows are shares of the cold profile, at 00dc2947 and at 4439ecf1, whose whole is 15% smaller.

| Change | What is counted | Before | After |
|---|---|--:|--:|
| A level keeps its estimates and its count of terms | making the meter, and choosing the level | 3.1% | 0.6% |
| Sets of columns are short arrays | all B-trees | 9.8% | 7.8% |
| The log's JSON has its own writer, which parses no span again | the audit log | 7.8% | 6.0% |
| Settings are parsed once | settings | 1.3% | 0.5% |
| Names and statements are matched once | that matching | 1.8% | 1.5% |
| A brief stage runs on its statement's thread | permits and starting tasks | 1.2% | 0.9% |

We had taken nearly all B-trees for sets of columns, and that commit's message says so. Most hold names, sources and footprints.
A stage on the statement's thread should gain more on several cores, where a hand-over wakes another. That was not measured.
Only a statement's first eight run there, so that a sweep still has all the cores.

| 00dc2947, then 4439ecf1, which also has changes to the executor | Before | After |
|---|--:|--:|
| 37 scenarios of under 4 ms, the geometric mean in ms: cold | 2.63, 2.65, 2.66 | 2.21, 2.25, 2.26 |
| … warm | 1.47, 1.48, 1.53 | 1.23, 1.22, 1.26 |
| Larkspur's median gain in processor time, with DuckDB timed once | 111, 101, 105 | 125, 121, 123 |
| A quote on one node, cold, ms | 2.51, 2.39, 2.45 | 2.10, 2.05, 2.01 |

## A quote

It already read one shard. But on each node, the first after a refresh tried to fetch a level and then fetched a sample, only to find that it needed neither.
Among a thousand nodes nearly every quote is such a first. Now the committed plan is composed with the `SELECT` beforehand, and is run as it is if every
sharded table is read by listed keys, for about 50,000 terms or fewer. That takes only the manifest.

The price is one plan made in vain where a `SELECT` tests another column for equality. And a customer with far more terms than the others is scanned, where a cached level might have been smaller.
Neither was timed. In a trial of seven bills, a window over the customer's months and a key from the NULL side of a join went the usual way.

## Rows as text

788,406 rows of two numbers, a word and a date, in ms, from two incremental builds:

| Before | Digits of many numbers at once, dates without branches, and short texts in one loop |
|--:|--:|
| 100, 109, 109 | 85, 80, 89 |

[We had blamed](axis.md) sums of 128 bits. They now go the quick way, but this result's profile showed none on the slow one, so that gain is unmeasured.

## What failed, or was not tried

| | |
|---|---|
| Reusing the block that was freed last (1bbe297a), again | Cold 2.634 against 2.632 ms, and warm 1.37 against 1.33, in one run. Left out again. |
| Plans by shape | Not built. Literals decide types, folding, the level and validation, and names and rights must be checked each time. By the profile it would save about a tenth more. |
| Compiling by a profile, or with link-time optimisation | Not tried. With a profile this flat it is the likeliest next gain, but it takes two more builds of DataFusion. |

One core is still far from 5,000 everyday scenarios a second. The rate was not measured on an idle machine.
