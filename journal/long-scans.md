# What a long scan spends outside its arithmetic

**The problem.** With [machine code](machine-code.md), scans still took 3 to 9 ns a term, and long linear sums were slower than in 0.2.3. In the
[operator's hour](repair-under-load.md#the-operators-hour) a node has about 4 ms to reprice 600,000 bills, and 10 ms for 15 million rounded calls. Those took 6 and 60.
The machine code was a tenth to a quarter of their profiles. And some common shapes were cliffs, at 50 to 170 ns a term.

**The roofline** for a rounded call is about 0.6 ns: 3 bytes from memory, and some 60 vector instructions for sixteen terms on a core that is shared. Its 600,000 cells add 0.3. That is an estimate.

## How it was timed

Stages and segments were dumped and replayed on the term executor alone, with 5 million rows, or 15 million where it says "15M". Times are CPU ms on one virtual core of a Zen 5,
at load averages of 100 to 230, where the same run varied by a factor of two. So both versions ran at once on that core, in the system's time slices. Each pair below is without/with, and
can be compared only within itself. Nothing was timed on a quiet machine, or without AVX-512.

## Each change by itself

| Change | Scenario | Without/with, in each run |
|---|---|---|
| Codes are fed once a stretch, and a column's stretches are kept | `itemised.cut_prices`, 15M | 37/35, 41/38, 41/38 |
| | **Worse,** and so no longer done for them: scattered terms of one site | 12/15, 14/15, 13/12 |
| A small table that is no key does not cut the cells | `itemised.cut_prices`, 15M | 43/38, 44/38, 42/39 |
| A cell's filters apply to its sum, and not to each row | The same | 41/39, 40/37, 39/38 |
| A cell's look-ups are packed too | The same | 39/37, 42/35, 35/34 |
| A block with a few masked terms is read whole | The same, after 12 refreshes | 55/46, 54/44, 52/44 |
| | Every bill, likewise | 4.6/4.0, 4.9/4.3, 4.8/5.1 |
| A plan's values are looked up through its customer, and not copied to each | Every bill, 15M | 4.3/4.2, 4.3/4.2, 4.2/4.1 |
| Few groups have eight copies, or are added to word by word | `every_parameter` | 30/25, 30/25, 30/24 |
| Rule tables are tabulated only for a 32nd as many combinations as terms, not an 8th | `a_stronger_chute` | 44/18, 62/27, 62/27 |
| A sorted window's running sum is a step of the kernel † | `one_kind_is_free` | 50/27, 53/27, 53/27 |
| | Claims up to a yearly limit | 89/26, 88/26, 88/27 |
| Sorted groups are found in any order of their keys, and short ones summed by one total † | Accounts by product and day | 77/59, 79/59, 75/60 |
| Terms are sorted by the moment that a group's day is made of | `cap_every_call`; encoding them | 72/51; 324/389 (once) |
| A duration never becomes an interval, and `lag` goes by vectors † | Parcels within an hour of the last | 148/25, 150/23, 151/24 |
| Functions of moments in kernels † | A join on the day of a shifted moment | 33/22, 40/28, 43/26 |
| Rows that cannot lead their partition are dropped unsorted † | `DISTINCT ON` | 236/52, 232/52, 231/50 |
| | The top three of each sector | 525/134, 519/135, 515/128 |
| Several `DISTINCT` arguments are grouped one at a time | Doors and shippers by sector, two scenarios | 470/140; 356/218 (once) |
| Long numerics are rounded with one division † | `with_demand` | 15/13, 15/12, 15/13 |

† Timed against the executor before all of these changes. The others gain at most a tenth there, by its profile.

Together, `itemised.cut_prices` on its finest level went 58/44, 69/44, 64/46, and every bill 5.0/3.6, 4.6/4.4, 4.3/3.3. In quieter minutes those took 21 and 2.2 ms.
**So bills fit their time, and rounded calls take twice theirs.** The machine code is now a third of that scan, unpacking an eighth, and moves between grains a fifth.

**The linear sums lost by their plan.** Summing up into a coarser level first was quicker before there were kernels. Against one direct pass it took 11.7/7.6 on `revenue.everything`,
and 13.8/11.4 on `revenue_fine.touch_every_term`. So a residual that is one kernel is no longer factorised.

Against 0.2.3, by whole requests in turn, 4439ecf1 still took 1.41 and 1.25 times as long on those two, 1.14 on `lose_listed_customers` and 1.10 on `itemised.refund_listed_calls`. It had neither that rule nor the
mend for scattered terms. No other scenario of Larkspur or its tariffs was more than 3% slower. `with_demand` took 0.89, and `reprice_every_plan` 0.90, where it had taken 1.66.

## A shard in two segments

With 5 million calls a shard in place of 3.75, `one_kind_is_free` took 1,430 ms for 150, and `cap_every_call` 750 for 110, both before these changes. Every customer then lies in two segments,
whose rows are brought together a slice at a time. Interleaving their runs would spare only a third of that, we estimate. So a segment may now be twice as large where a job has the memory. That moves the cliff to
128 MiB or 8 million terms a shard, and does not remove it. Splitting a shard's segments by key would, for a second pass over them. It is untried.
With all other changes, whole requests on two segments and on one took 602/62 and 527/63 for the first scenario, and 429/176 and 408/203 for the second, whose one segment was also sorted by the moment.

## What did not help

- **A cache of the small blocks that a thread has freed last** (c51c137e). One load in mimalloc, of a cold free block, has 5 to 9% of every profile. Without it, 13 small scenarios took as long: 1.005 times.
- **Whole groups of sorted terms by a kernel,** for the third time: `cap_every_call` 87/106, and accounts by day 91/124.
- Taking runs of over 100 terms as a grain of their own, and cells only from ten terms on: each within 2% over 36 scenarios.
- Counting the next sixteen runs without a branch, before searching: `lose_listed_customers` took 2 to 19% longer with that and with stretches of scattered terms.
- Tabulating rule tables for a 64th: interest by bands went 26/67.
- Making no list of a scan's strips spared `reprice_every_plan` 30 MB, which were a quarter of its time on a node, in page faults. The replay shows no gain.
- **A wrong inference.** Copies of groups and additions by word each gained nothing when switched off alone, so both were taken out (1f8d1a31). Each had stood in for the other.

## Not built

Sorted measures, rule tables as bit masks, and kernels that are kept from shard to shard: compiling is a seventh of a bill's scan. Streamed groups still take 9 to 12 ns a term.
A sum of quotients whose dividend has over 15 digits takes 100.
