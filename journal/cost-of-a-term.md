# What a term costs in a pass

**The problem.** A circuit hands each pass to the term executor: mostly an aggregate by a stored group number, over look-ups and a join with a few tiers.
So the executor's cost for a term is the circuit's. Profiles of the bills in which it was 10 ns or more showed five causes, and the machine code was the least of them.

## How it was timed

`replay`, scanning or patching without a circuit, on one core of an Emerald Rapids Xeon at 2.1 GHz, with 5 million rows unless stated. Builds ran beside it, at load averages of 60 to 140.
Run in turn, the same program varied by 1.6 times, which hid every step but the first two. So all versions were run **at once on one core**, where they meet the same noise, and their processor time was divided
by their 35 to 200 answers. That includes the first answer, and they share a cache, so the figures are too high, but comparable to about 5%. Each was taken once.
All but the first had the binder and the planner less optimised, to build sooner, which adds about a millisecond.

## Each step by itself

In ms. Each column has the steps to its left.

| Scenario | Before | Replaced values, and candidates side by side | Totals in one pass, and fewer instructions | The instruction that gathers | Streaks, and known ranges | Prefetching (removed) |
|---|--:|--:|--:|--:|--:|--:|
| `the_spring_cut`, 15 million | 177 | 89 | 81 | 75 | 76 | 75 |
| `a_wet_summer`, 15 million | 192 | 191 | 190 | 146 | 124 | 122 |
| `protein_over_fat` | 164 | 166 | 141 | 143 | 143 | 141 |
| `bulkier_economy` | 62 | 65 | 61 | 53 | 54 | 53 |
| `itemised.cut_prices` | 21 | 22 | 21 | 21 | 21 | 22 |
| `itemised.touch_every_term` | 23 | 24 | 23 | 22 | 23 | 23 |
| `revenue_fine.touch_every_term` | 21 | 23 | 23 | 22 | 23 | 23 |

The first two steps meet different plans. In turn, three times, as medians of nine:

| Step | Scenario | Before | After |
|---|---|--:|--:|
| Replaced values | `smaller_free_vats` | 9.8, 14, 14 | 2.5, 2.8, 2.3 |
| Candidates side by side | `the_spring_cut` | 34, 42, 38 | 23, 32, 31 |
| | `all_prices_rise` | 70, 48, 55 | 55, 48, 48 |
| | **Worse,** perhaps by the planner: `long_begins_sooner` | 4.8, 6.0, 4.2 | 5.7, 7.3, 4.8 |

The halves of the other paired steps were not timed apart. Streaks were then also sought among cells, and are now sought only among rows.

## Values that are exact in some rows

`ceil(greatest(used - free, 0) / silo)` is exactly zero for most rows, and 95,000 of 100,000 were doubtful, since a bound on the error holds for all rows. Now one is.

- *A bound for each row* settles zero, which has no relative error, but not `least(x / 60.0, 5)`: five at twenty places is no float.
- *Pushing the rounding into the branches* doubles the expression for each clamp.
- *A second, exact value beside the float* has a scale of its own, uses the operations that there are, and costs no step unless something rounds or compares it. That was built.
  Rounding to the nearest asks for it only on the second attempt, since a cap is seldom a half.

## Candidates side by side

A layer was a frame: hoisted, sieved, compiled and grouped by itself, and then merged with the others. Merging was most of it.
Letting one frame carry several versions of a column through *any* operator was the first idea, but every operator would have had to know. So only `Extend` and `Filter` may lie between the join and the aggregate.
A further join above the tiers still goes in layers, as do more than 16 candidates, and groups that depend on the candidate.

## Many groups

With five terms to a group, some twelve passes over the groups followed the kernel, each through memory. There are now three: which were reached, all lanes at once, and the keys.
A single doubtful row used to send *every* group through an exact accumulator, twice. Now only its own goes.

## The machine code

A field of a packed look-up is made a float by one `vpternlogq` and an addition, in place of four instructions. A test's mask is kept for its next reader. Products and sums are fused, in the interpreter too.
[Gathering lost on a Zen 5](machine-code.md), and wins a little here, so it is used on Intel's cores from Sapphire Rapids on.

**Constants in registers were not built.** A constant is a broadcast from the pool, which takes a load port, and the loops are bound by the two vector ports:
the loop of `the_spring_cut` has 398 instructions for 16 terms, and about 230 of them need those two. That is 7 cycles a term, or 4 ms for 1.5 million.
**Nor is assembled code kept by its steps.** Compiling, lowering and assembling came to some 60 µs a kernel. Finding equal steps was quadratic, and is no longer.

**Prefetching from inside the loop** ("Prefetch later tiles from inside the machine code") was to hide the tenth of the time that unpacking waits for memory. It gained nothing, and the next commit removed it.

## The goals that were missed

With an early circuit, in one run each at 15 million rows:

| | Before | After | Goal | Where the rest is |
|---|--:|--:|--:|---|
| `the_spring_cut` | 85 | 33 | 9 | The machine code has a quarter. Reading the circuit's columns, which are 64 bits wide in memory, has 15%. Adding to groups and unpacking them has about 15%, and the rest is flat. |
| `a_wet_summer` | 106 | 89 | 13 | The machine code has a third, unpacking 13%, and summing cells 14%. |

`a_wet_summer` reads about 4.5 bytes a term, which is 8 ms at this core's 8 GB/s (both estimated). But its terms lie by farm, so a group's cell has a few rows, and each term looks its price up among 140,000.
The hand-written loop has them sorted by group, with the prices joined in. No kernel makes up for that: it takes sorted leaves, or a level for its one class, which is now not made because it is too large.
