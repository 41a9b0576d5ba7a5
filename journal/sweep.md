# Sweeps

This is the first design. [The axis](axis.md) has replaced its limits on terms and on failing queries.

**The goal.** 1,000 price points on `revenue` in under a tenth of the time of 1,000 statements.

**The result.** Met when the `SELECT` asks for the total (a hundredfold) or for totals by region (12 to 14 times). Missed
when it asks for every row (1.5 to 1.7 times).

All times are milliseconds for 1,000 points, at 15 million calls, with the node on one core of a busy machine. Each cell
has three runs. The last two columns are from `scripts/time-sweep` at 72ba40b.

| `SELECT` | Point by point (67c1430) | One plan, no roll-up | With the roll-up | 1,000 statements |
|---|---|---|---|---|
| `sum(revenue)` | 284, 286, 295 | 313, 321, 327 | 6, 5, 5 | 642, 606, 657 |
| `region, sum(revenue)` | not run | not run | 173, 178, 186 | 719, 633, 662 |
| `*` | 524, 405, 444 | 446, 469, 432 | 537, 426, 552 | 687, 683, 1,097 |

An earlier set of runs at that commit was worse in places: 21 for the first sweep of the total, 337 for one by region, and
622 to 678 for every row (against about 900).

**Point by point** asks an ordinary question for each point. It saves the round trips and the parsing, which is half of a
scenario that costs only 0.6 ms to begin with. What is left includes a scan of 43,152 terms, once a point. It stays, as the
general way and as the twin that the other is tested against.

**One plan** leaves the input open as a parameter, cuts the question once more with the same rewrite that makes captures,
and pairs the terms that are left with a table of points (`together.rs`, `lift.rs`).

*The wrong guess* was that the cut would fold `sum(revenue)` by itself. It gained nothing: the capture's own `GROUP BY
region, month` lies between the terms and the outer sum, the cut keeps its keys, all 43,152 terms were left, and the shortcut
declined. Dropping the keys that only a merging aggregate stands above (`roll_up.rs`) leaves about one term a plan.

**By region** there is a term for each region and plan, nearly 4,000, and the table above has only 3.5 to 4 times. We put that
down to the 45 ns that the lifted plan spent on each pair of a term and a point, and thought that it took a kernel for
products of matrices. A profile showed otherwise: 3.8 million pairs were more than the fast executor will hold, and the
general one had run them. Now the points are taken in slices (a347b94). The node's CPU time for the sweep, in four runs each,
against 582 to 699 for the separate statements:

| Pairs in a slice | all | 1,000,000 | 250,000 | 64,000 | 16,000 |
|---|---|---|---|---|---|
| Milliseconds | 173 to 279 | 168 to 175 | 45 to 47 | 49 to 53 | 70 to 73 |

We took 131,072, which is well short of the cliff. With it, on a machine at a load average of 300, `scripts/time-sweep` gave
60, 81 and 76 against 811, 977 and 1,059; and for every row 634, 634 and 687 against 973, 1,083 and 1,003.

**Why every row misses.** Nothing folds: it is 43 million multiplications and 227,000 rows to print. A pair costs about 12 ns
and a term, point by point, about 7, so the shortcut declines above 4,096 terms.

**Errors.** A cut can miss an error that the uncut plan raises. The scenario's own statements are safe, since their trials
run at every point. For the capture's query we first trusted a few probes by hand, which all raised the error. They had not
tried a `WHERE` on the capture, which the cut moves below the failing division, nor a failing group key, which the roll-up
drops (`sweep_over_a_failing_query.slt`). Now the shortcut declines if anything but the last expressions of the `SELECT` can
fail. Larkspur's `revenue` has nothing of the kind; a capture that divides by a variable is swept point by point.

## Seek

It cannot know that a result is monotone, and plain bisection would not notice if it were not. So it first tries 33 values,
which makes a search about 40 questions rather than 14, and says how many it tried. The survey is asked point by point.
