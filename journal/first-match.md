# A first match is one step

## The problem

"The first rule that fits", "the latest price" and "the least chute" reach a circuit as a join under `row_number() = 1`, or under one `min` for each row.
The circuit kept every candidate, a window over them and their order: 246 MiB for 1.25 million samples and eight rules. To add to one bench's readings took 79 ms, of which 77 went to the join of 158,000 rows in eight layers.
The least work is one test of eight thresholds for each of those rows, about 1 ms.

## The options

| Option | Why not, or why |
|---|---|
| A node with each left row's winner | Simplest, since a broken premise is then only a slow way to the same column. But the left side must be copied, and the aggregate above is a second pass over it. Not built. |
| A kind of join in `algebra` | Every rewrite and both executors would have to know it, and no plan can tell that a partition is one row. Not built. |
| Run by units, as large windows are | It spares the memory, but each marked row still goes through the layers, at 480 ns. It is used for the few leaders of each partition. |
| **A step of a pass, whose link is the winner** | Chosen. Values that are only handed on come through the link. Where winners can change, up to 48 right rows are written out as one `CASE`, which joins the aggregate's kernel. |

Whether a partition is one left row is a fact of the data, and a scenario or a refresh can end it. So it is a node of its own, whose rows are the keys that repeat.
It is counted again only after an edited key or a join that may now fan out, and for new rows only their keys are. If it has a row, its readers run whole with the original window.

## What it gains

`replay` at five million rows, on quiet cores beside a loaded machine. One binary with a switch, off and on in turn, three times. Both have the sorted leaves. In ms:

| Scenario | Off | On |
|---|--:|--:|
| `replace_a_chute` | 58, 65, 51 | 4.7, 4.3, 4.8 |
| `a_stronger_chute` | 8.5, 5.5, 8.5 | 2.6, 2.4, 2.8 |
| `a_bench_read_low` | 79, 77, 57 | 1.3, 1.2, 1.4 |
| `call_the_vet_sooner` | 28, 29, 19 | 5.8, 4.6, 5.5 |
| `a_check_for_cheese` | 18, 12, 18 | 5.5, 5.7, 3.0 |
| The chutes' circuit | 67 MiB, built in 350 | 5 MiB, 70 |
| The checks' circuit | 191 MiB, 480 | 11 MiB, 140 |

Without sorted leaves the step took `a_bench_read_low` only to 14 ms, most of it in gathering every eighth row.
The last two scenarios run 17,000 and 5,000 rows, so their time is the sieve that finds those.

## `LATERAL … LIMIT 1`

No workload had an as-of join in that form, so one was written: five million collections, and 26 prices for each of 12 outlets. Its first run took **520 ms, where a scan takes 140.**
The binder writes the limit as `rank - 0 <= 1`, the optimiser takes a subtraction for something that can fail, and the test stayed above the join with the terms.
To mend the binder would have changed stored plans, which are compared. So `ranks.rs` brings the test down, for circuits only.

| Scenario | Off | On |
|---|--:|--:|
| Every price rises | 28, 25, 26 | 7.7, 8.8, 8.4 |
| One date moves | 1.0, 1.0, 1.1 | 0.32, 0.31, 0.34 |
| A new price | 2.1, 1.8, 1.7 | 0.23, 0.28, 0.31 |

The fall from 520 to 26 came from other changes, and was not taken apart.

## Wrong guesses

- **That a source row's number can stand for the partition.** An edit can give an earlier join two partners with different keys. The premise then holds, and the number repeats. The property test found it at seed 2387. It does stand for it at the baseline.
- **That every `min` for each row is best a first match.** With a large right side whose values change, the link is lost and the window is run: 3.5 ms where groups take 0.6. It is one only for a small side.

## Left

- More than 48 right rows, or conditions that can fail, are ranked by a window for the marked rows. If all are marked that is no quicker than a scan.
- An order by an expression of both sides, such as the cheapest offer for a quantity, stays a window. So does a longest prefix, whose left side fans out. [Other rules](joins-in-circuits.md) make that one quick.
