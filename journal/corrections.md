# Corrections that reach further

**The problem.** Some scenarios changed little and still read everything, since [the corrections](factorised.md#corrections-or-only-swapping-runs)
had no rule for them, or a wrong estimate. `EXPLAIN` showed each. Times are the node's least CPU time in ms, on one core of a busy machine, for 15 million calls.

| | 0.2 | Now |
|---|--:|--:|
| One plan's rate on `invoices`, behind a left join | 10 | 3.1 |
| … 200 of those in one `SWEEP` | 1,821 | 69 |
| `best_plan.launch_a_plan` | 193 | 14 |
| `dearest_days.raise_a_family` | 59 | 23 |
| `dearest_days.waive_the_heaviest_callers` | 25 | 13 |

## A left join whose rows keep their partners

A change on the right of a left join was answered by recomputing runs. For `invoices` the planner chose runs by month, thinking that one plan
in 200 touches few months, and so read every term twice. The estimate now counts the partners of a run. And if the scenario alters no column that the
join reads, and adds or removes no partner, the join is linear like an inner one (`delta.rs`).

## Inner results

`best_plan` takes each customer's least bill over a product of months and plans. A new plan changes every customer, but only one bill of each.
So the least bills are stored as a level on the way to the baseline, which costs no further pass, and are corrected like any extreme. That added
50,000 terms to 648,000. It is done only over a product: elsewhere recomputing the changed runs serves, and stores nothing.

## Bests under a new factor

A ranking stores each run's best value, and recomputed every run that a scenario touched. We weighed three ways to spare those.

| Option | |
|---|---|
| Bound a run by its length and its greatest term | Not built. A customer's year is far above any day, so it rules out nobody. |
| Store each run's greatest coefficients, and use intervals | Not built. It takes a further pass when capturing, in a capture that is at its limit. |
| **Multiply the stored best by the new factor over the old** | `scaling.rs`. It stores nothing more and is exact, but serves only a key that is a product with the changed side. |

`cap_every_call` changes the terms themselves, and is still a scan.

Most of what is left is to compute the new bests twice, once for the bar and once for the runs that pass it. We also restricted the table of
customers to the runs that are opened (9d0c1ec, out again in 0dd35f5). That computed the keys a third time: 34 ms against 23.

`waive_the_heaviest_callers` had found its keys four times, and shuffled its rows for the sake of an empty table of inserted ones. Equal stages now run once.

## A shared pass against separate ones

A sweep whose points each change few terms takes the corrected plan with its parameters open, and joins the terms to the points
(`explore/together.rs`). Each changed term is then read once, and the stored result is paired with all points.

| 200 points on `invoices`, ms | `sum(billed)` | All 47,800 rows |
|---|--:|--:|
| Separate passes, in 0.2 | 2,818 | 1,821 |
| Separate passes, with the rule for left joins | 396 | 483 |
| One pass | 63 | 69 |
| One single scenario, by how large its plan is | 2.9 to 5.9 | 2.7 to 6.2 |

**The target is the time of five single ones, and this is that of about twenty,** also [on a quiet machine](kernels.md#larkspur-against-7c01512). Half of it is to merge 347,000 partial sums by region, month, point and
sign with the stored ones; the sums themselves take a sixth. The cut that [serves other sweeps](sweep.md) does not help, since a rounded charge folds into no fewer terms.

Forty analysts whose scenarios differ in shape still get a pass each. [evaluation.md](evaluation.md#a-shared-pass) has the trial of sharing those.
