# Kernels as machine code

**The problem.** [The kernel](cells.md) took 5 to 12 ns a term, and long linear sums three times as long as in 0.2.3. In the profiles of some fifty scenarios of six workloads,
its steps, unpacking and moves between grains were most of every long scan. No one step stood out: each stores its result, and there are twenty to forty.

**The options.** Rules for linear sums would have mended a few of Larkspur's scenarios and no others. Larger steps in the interpreter would still store every few operations. Cranelift has no vectors
of 512 bits, and LLVM takes longer to compile than a scenario to run; neither was tried. So the same steps are lowered to a few dozen AVX-512 instructions, and the interpreter stays as their twin.

## How it was timed

Stages and segments were dumped and replayed on the term executor alone, with 3 or 5 million rows. Times are CPU ms on one virtual core of a Zen 5, at load averages of 30 to 140.
A fixed loop took two to five times as long as it can there, and the same run varied by a factor of two. So versions ran in turn, three times. Nothing was timed on a quiet machine.

## Each step by itself

| Step | Scenario | Before | After |
|---|---|--:|--:|
| Machine code, against the interpreter of the same steps | `revenue.everything` | 19–29 | 9–15 |
| | `revenue_fine.touch_every_term` | 27–51 | 17–21 |
| | Claims with a deductible and a cap | 30–32 | 16 |
| Packed look-ups, and a group's words side by side | `every_parameter` | 40–43 | 27–37 |
| | `bulkier_economy` | 27–31 | 20–25 |
| | Floors of advertising prices, seven look-ups a term | 37–41 | 27–28 |
| Extremes among a row's partners in one pass, and no grouping by a unique key | `a_stronger_chute` | 447–566 | 38–53 |
| | 600,000 baskets | 20–24 | 2.5–3.4 |
| Distinct values counted in bits | Accounts by product and day, with 1 GiB to work in | 161–163 | 35–44 |
| A patch's filter runs once (with a quicker intersection of rows) | `lose_listed_customers` | 21–27 | 15–17 |

In turn within one process, the interpreter took 1.3 times as long over 95 scenarios (the geometric mean), and mostly 1.4 to 2.2 times on long scans.
Codes in 32 bits, tiles of 1,024 rows and running sums for cells came together with the machine code, and were not timed apart.

## Against 0.2.3

Whole requests on one node, in turn, three times. The new program was fully optimised, and had the first two steps.

| | 0.2.3 | With machine code |
|---|--:|--:|
| `the_yearly_rise` | 157, 107, 111 | 35, 33, 34 |
| `itemised.cut_prices` | 40, 28, 33 | 15, 14, 16 |
| `itemised.touch_every_term` | 40, 29, 29 | 27, 22, 21 |
| `reprice_every_plan` | 83, 58, 58 | 78, 52, 54 |
| **Worse:** `revenue.everything` | 11, 6.3, 9.7 | 18, 14, 15 |
| **Worse:** `revenue_fine.touch_every_term` | 21, 15, 14 | 30, 21, 21 |
| **Worse:** `lose_listed_customers` | 23, 19, 21 | 33, 28, 21 |
| **Worse:** `itemised.refund_listed_calls` | 6.5, 4.8, 6.5 | 12, 10, 11 |
| **Worse:** `itemised.reprice_one_plan`; `revenue.cut_prices` | 6.9, 4.8, 6.7; 1.6, 0.9, 1.3 | 10, 6.1, 7.9; 1.7, 1.1, 1.4 |

The interpreter takes 1.6 to 1.7 times as long on the two linear sums, so about 2.5 times 0.2.3's time. That is with AVX-512 in its own loops: no machine without it was timed.

**Why those two still lose.** The machine code is a fifth of their time, and unpacking a tenth. The rest is flat: finding a cell of 10 to 25 terms, summing it, making a group of it,
and taking the groups through the plan. No part of that has a tenth. In 0.2.3 each customer's month was a stored run. Scans now take 2 to 7 ns a term on that core, where the roofline is about 1.

## What did not help

- Four vectors a turn in place of two: no difference beyond the noise. Tiles of 512 rows: about a fifth slower.
- The gather instruction: 0.62 ns a row, against 0.48 for plain loads.
- Other thresholds for sieving, skipping runs, cells, merging small frames and machine code: each within 1.2% over 95 scenarios. Taking runs of under 1,024 rows for cells gave 1.6%, and is kept.
- Whole groups of sorted terms by a kernel, as in b08885a9, tried again: one scenario gained a third, and `cap_every_call` took 1.9 times as long.
- Guessing a row's run from the runs' mean length: no gain.
- Recording a group's key as its rows come, and not from the bitmap: slower wherever groups are few.
- Our own encoder of instructions (575bb532). Code is kept by its instructions and encoded only once, so `iced-x86` took its place. That change was not timed.

## Not built

Stored cells, sorted measures with a search for each bound, and rule tables as bit masks. Windows and groups that are streamed still go by chunks, at 12 to 30 ns a term.
[What came next](long-scans.md).
