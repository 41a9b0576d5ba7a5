# Sweeps

**The goal.** 1,000 price points on `revenue` in under a tenth of the time of 1,000 statements.

**The result.** Met, a hundredfold, when the `SELECT` asks for the total. Missed when it asks for totals by region (3.5
to 4 times) or for every row (1.3 to 2 times).

All times are milliseconds for 1,000 points, at 15 million calls, with the node on one core of a busy machine. Each cell
has three runs. The last two columns are from `scripts/time-sweep` at 72ba40b.

| `SELECT` | Point by point (67c1430) | One plan, no roll-up | As it is now | 1,000 statements |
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

**Why the other two miss.** By region there is a term for each region and plan, nearly 4,000, and the lifted plan spends about
45 ns on each pair of a term and a point. Point by point, a term costs about 7 ns, hence the bound of 4,096 terms on the
shortcut. For every row nothing folds: it is 43 million multiplications and 227,000 rows to print. Both are really a product
of two matrices, terms by plans and plans by points, with the new rates computed only once for each plan and point. A kernel
for that was not built.

**Errors.** A cut can miss an error that the uncut plan raises. The scenario's own statements are safe, since their trials
run at every point. For the capture's query we first trusted a few probes by hand, which all raised the error. They had not
tried a `WHERE` on the capture, which the cut moves below the failing division, nor a failing group key, which the roll-up
drops (`sweep_over_a_failing_query.slt`). Now the shortcut declines if anything but the last expressions of the `SELECT` can
fail. Larkspur's `revenue` has nothing of the kind; a capture that divides by a variable is swept point by point.

## Seek

It cannot know that a result is monotone, and plain bisection would not notice if it were not. So it first tries 33 values,
which makes a search about 40 questions rather than 14, and says how many it tried. The survey is asked point by point.
