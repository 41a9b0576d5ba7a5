# How much of a window is computed again

## The problem

Any changed sort key made a window gather, sort and compute each touched partition whole, by the values of its keys.
But the binder adds all columns that are read later as tie-breakers. So a changed price, which decides no tie, reordered everything. And one customer's change computed the ranks of all.

## The rules, and what each gains alone

`replay` at five million rows. One binary with a switch for each rule, off and on in turn, three times, beside an overloaded machine. The last four scenarios were written for this, on the dairies' tables. In ms:

| Rule | Scenario | Off | On |
|---|---|--:|--:|
| A row that ties with no neighbour in the earlier keys has not moved | `all_rates_rise` | 3.6, 3.4, 3.4 | 0.9, 0.9, 0.6 |
| | `a_haulier_quotes_again` | 11.5, 9.9, 10.4 | 5.7, 4.7, 4.7 |
| | `plan_changes_take_effect_later` | 57, 57, 61 | 57, 51, 51 |
| Only a stretch of a long partition is computed | One farm's change, under the ranks of 8,300 in each month and their shares | 4.6, 3.1, 5.1 | 2.0, 2.0, 1.8 |
| | One farm's change, under a running total of 714,000 loads | 13, 13, 15 | **21, 18, 24** |
| | One farm leaves, likewise | 12, 14, 12 | **18, 20, 22** |
| Ranks over copied terms are run by units | One outlet's price, under each farm's three best days of a month | 42, 43, 43 (113 MiB) | 14, 13, 13 (42 MiB) |

The running total lost. A farm has loads from January on, so the stretches were nearly the partitions, without their ready boundaries and with a total to carry on.
Stretches are now dropped if they have over 70% of the rows. That was not timed again.

## Percentiles

They need no order, only one or two places in it. So both the executor and the circuit select them: the rows are put into their groups by counting, and each group is partitioned once.
The window's own time in `larger_advances_for_jerseys` went from 6.6 to 4.4 ms (one run each). The scenario as a whole, `everyone_settles_later` and `with_demand` showed no gain beyond the noise: the sort had been the smaller part.
The rest of the first is that a percentile is given in every row, so that 175,000 rows change and are grouped again. That of the last is `power` on long numerics.

## Units are compared by place

A unit that has as many rows as it had is compared row by row, and not by hashing all columns. So its rows count as changed, and those above keep their links. `raise_a_family` did not gain (20 ms before and after), since its time is that of the run.

## Not done

- A percentile's window and the aggregate over it could be one node, with a row for each group.
- A new total under pro rata shares marks every row, and each share is rounded, so they must be computed: 1.5 ms for 100,000.
- A running total does not stop where two changes cancel. Its rows are compared, so nothing above is marked from there on.
- `LIMIT` over groups for each customer and day computes all touched units, though few can reach the first fifty.
