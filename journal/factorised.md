# Keeping the polynomial factorised

**The problem.** A capture made every join whose condition was at least partly fixed. With a price matrix joined on three
columns, two of which scenarios could change, 3 million calls became 207 million terms. Levels were chosen by size alone, so
each further class added passes. And only a sum directly over the terms could be corrected: anything else read every term.

All figures are the CPU time of a node pinned to one core, on a machine with load averages of 70 to 135. Each is one run. The
same plain query varied by up to a half, so only factors of two and more mean anything. "Before" is 7c01512. The term executor and
the table scan were made quicker in the same days, and the "after" columns include that.

## No products

| Option | |
|---|---|
| Join whatever is partly fixed | What there was. |
| Never join in advance | Not measured. Larkspur's 15 million calls would no longer fold by plan. |
| **Join only where the rows do not multiply** | `split/fan_out.rs`. The rest is joined when a scenario is asked. |

An estimate decides, so it can be wrong. The finest terms are therefore counted as they are made. At twice the rows scanned, the
capture begins again with all tables apart.

| 3 million rows | Before | After |
|---|--:|--:|
| The price matrix: terms | 206,600,000 | 2,640,000 |
| … capture over plain query | 20× | 0.2× |
| … a scenario, ms | 4,572 | 14 |
| A join that fans out: capture over plain query | 30× | 2.7× |
| A selective filter that scenarios can change | 9.1× | 1.6× |
| Many parameters | 44× | 5.4× |

## Levels within a budget

We took the finest level to be the cost of a capture. For `itemised`, of the `tariffs` workload, the coarser levels were 85% of
it, and one of 8 million terms took 18 s. Now levels are chosen greedily until a budget of work is spent (`levels/coarser.rs`), and
a level may be for one column of a class. A level of 2,000 terms or fewer gets no level below it, except in the chain.

| Capture over plain query, 15 million calls | Before | After |
|---|--:|--:|
| `itemised` | 7.2× | 2.7× |
| `dearest_days` | 9.8× | 2.7× |
| `time_of_day` | 7.1× | 3.3× |
| `wholesale` | not done in 180 s | 0.7× |
| `who_calls_whom` | 1.7× | 2.6× |
| TPC-H at scale 1: `q11`, `q12`, `q14`, `q18`, `q21` | 11×, 14×, 6.6×, 7.7×, 7.2× | 4.0×, 1.4×, 1.9×, 3.0×, 5.4× |

The budget has its price. `q18` lost the levels for its parameter, and two of its scenarios went from 1 and 2 ms to 53 and 56 ms.
With a smaller budget, `q21` lost one too (15 ms to 372); three units of work for each row brought it back (41 ms).
The other constants of the budget are guesses, and were not varied.

Grouping rows that do not fold costs a hash table and gains nothing. `Registry::folds` leaves rows ungrouped if the keys have four
combinations for each row, and one key has at most 32 rows a value, which bounds what a wrong guess can lose. Those two numbers were
not varied either.

## Corrections, or only swapping runs

One rule would be simpler than two: recompute each run that a scenario changes, and swap it for the stored one. The commit "Try
swapping runs in place of correcting sums…" has that as `WHATIF_TRIAL=swap`.

| ms, 15 million calls | Sums are corrected | Only runs are swapped |
|---|--:|--:|
| `refund_listed_calls` | 6 | 80 |
| `retain_those_at_risk` | 38 | 81 |
| `lose_listed_customers` | 36 | 81 |
| `reprice_one_plan` | 68 | 85 |
| `raise_a_family` | 108 | 91 |

A report has few groups, so a handful of changed rows touches most of its runs, and the first three fell back to a scan. Both
stay: sums and extremes are corrected, and every other keyed operator has its changed runs recomputed. Together with the bests of
runs under `ORDER BY … LIMIT`, that took `one_very_long_call` from 4,417 ms to 26.

A changed term is doubled, and the statements act on one copy. We expected that for many changed terms two separate plans, one for
before and one for now, would be quicker. In four runs each, `reprice_one_plan` took 58 to 75 ms that way and 40 to 87 doubled, and
`raise_a_family` 108 to 177 against 79 to 144. It was taken out again.

## One plan with several outputs

Outputs that read one table share its scan, and one that is a filter of another shares its files (`dataflow/outputs.rs`).
`WHATIF_TRIAL=separate`, in the same commit, runs each alone. Larkspur's `revenue` with `WHY NOT` then took 3.9 and 4.0 s against
3.0 and 3.2, and 47 MB against 28. Without `WHY NOT` no difference showed, since a large table's variables are no longer copied.

## What the cost fuzzer found

- The planner took `extract(hour …)` of a year to have 8,760 values. A join on the hour alone thus looked selective, and multiplied
  the rows 36 times, in captures and in scenarios.
- A coefficient such as `sum(greatest(fee, charge))` has no fixed scale. Each became a big integer on its way into a segment, and
  again on its way out. That led the profile of five of the six dearest captures that we looked at.
- Stored terms have no known ranges, so each threshold at its baseline was taken to pass a third of them. Levels that hardly shrank
  were then tried, merged and thrown away. Estimates of levels now ignore thresholds. No level of Larkspur or `tariffs` changed.
  TPC-H's `q22` lost one. `q18` got its chain back: its capture takes 4.2×, and its three scenarios 211, 1 and 86 ms against 57, 53 and 56.

`python -m speed costs --seed 0 --cases 48 --rows 1000000`, with the median, the ninth tenth and the worst:

| | At 913d598 | With the first two mended | With all three |
|---|--:|--:|--:|
| Capture over plain query, time | 5.2×, 11×, 29× | 3.8×, 8.4×, 28× | 3.2×, 7.7×, 11× |
| … memory | 2.0×, 14×, 18× | 1.5×, 3.6×, 6.8× | 1.3×, 1.9×, 3.0× |
| Rerun over scenario | 5.8×, 1.4×, 0.5× | 7.4×, 2.2×, 0.6× | 6.9×, 2.2×, 0.8× |

## Not solved

- A broad change to the terms under `ORDER BY … LIMIT` recomputes every run that it touches. [A changed factor does not.](corrections.md#bests-under-a-new-factor)

What became of the dear captures and slow scenarios is in [capture-cost.md](capture-cost.md).
