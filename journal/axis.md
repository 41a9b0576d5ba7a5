# The scenario as an axis

**The problem.** [The first shortcut](sweep.md) declined above 4,096 terms, and wherever a query could fail, as `seconds - included_seconds` can. So every
real bill was swept point by point, and `SEEK` and `COMPARE` always were. [docs/speed.md](../docs/speed.md#many-scenarios-at-once) has the result.

Times are a node's CPU milliseconds on one core, at 15 million calls, at load averages of 50 to 260 on 32 cores. One binary's times moved by up to 2.4×.

| Option | |
|---|---|
| Patch each point from the baseline | What there was: 200 sensitivities of `invoices` took 419 to 784. |
| Fold the terms, and pair them with the points | Taken where a row has many outcomes. 598,000 terms fold to 192,000, and `itemised`'s 8 million to 355,000. |
| Sum the terms under each outcome, and let a point pick | Taken where it has few. It subtracts nothing, so extremes, NULLs and places need no care. |
| Bind each point, and make parameters of the literals that differ | Not built. Folding constants changes a plan's shape from point to point. |

Both ways rewrite a plan with open parameters into another, so one lifter and one kernel serve them. Folded terms are cached with the capture's version. Sums under outcomes are not.

## The kernel

For the total at 1,000 rates, with the folded terms at hand. These were separate builds, and not run in turn.

| | `invoices` | `itemised` |
|---|--:|--:|
| The ordinary kernel over a product | 680 to 880 | |
| An interpreter of its own, with a term's values as factors, which skipped the steps whose scalars had not changed | 125 to 250 | 242, 246 |
| The common machine code, with a term's values broadcast | 118 to 290 | 455, 458 |
| … and a kernel for each kind of terms, by their NULLs and truths | 78, 188 | 245 to 495 |

The interpreter was as quick, but took 430 lines where broadcasting takes about 40. It was written against kernels that were replaced meanwhile, and is in no commit.
A hand-written loop takes 29. We compute `rate * $f` for each pair and not once a plan, add to the totals in a second pass (23% of the time), and spend about 110 ns on each term's turn.

## What failed

- A constant key was estimated to have as many values as rows, so the points were taken one at a time.
- Outcomes were first summed without dropping the capture's own keys: 1.2 million rows for churn, in place of 100,000.
- Loops over arrays of 32 were unrolled and not vectorised: 2.9 ns a pair.
- The terms without a plan are all NULL, which does not compile. That sent all the others the ordinary way too, until each kind fell back by itself.
- Gathering terms in the hope that they fold passed the memory for results in transit, when 227 groups kept them apart.

## Other businesses

On a grocer and a cloud provider, at 3 million rows and 100 points, in single runs, all 46 sweeps that the older program can run gave its rows. Sensitivities of margins and of
metered usage took 22 to 30 once their level was made, against 350 or more. Where a bill adds up *several* repriced items before it rounds or compares them, as a basket does,
nothing is gained: a group has as many outcomes as there are points. Finding that out cost up to 206, and three such sweeps were a quarter to a half slower, which may be noise.

## Not solved

- The first sweep of rates pays for its fold: 42 to 73 on `invoices`, and about 1,300 on `itemised`, whose key is a quotient that is numbered by hashing.
- Every row at 1,000 rates takes 791 on `invoices`, and over 10 s on `itemised`. Every row at 10,000 draws takes 5 to 10 s.
- A `LIMIT` above what changes, and an input in an `INSERT`, go point by point.

## Rows on the wire

476,517 rows of four columns under a scenario, in turn with 1f0d1c4d. The floor is about 24.

| | Text, before | after | Binary, before | after |
|---|--:|--:|--:|--:|
| A form chosen once a batch, row by row (432020ab) | 74, 69, 72 | 56, 58, 56 | 157, 160, 150 | 71, 73, 71 |
| A column at a time, then copied into rows (on a busier machine) | 116, 124, 130 | 117, 123, 122 | 162, 167, 163 | 89, 93, 88 |

**The second, which is the one in use, gains nothing for text.** It was timed only after it had replaced the first, and was not profiled. Unlike the first, it has no quick way for sums that are held in
128 bits, which is the likely cause.
