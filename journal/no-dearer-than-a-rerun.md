# No scenario may cost more than its rerun

## The problem

Six declared scenarios took up to twenty times their rerun. The rule for them was: a circuit is given up once its work passes a scan's, it computes no column that nobody reads,
a scenario holds the other table's rows, inserted rows stay batches, and all statements' constraints are checked in one pass.

## One budget for a circuit was not built

The first plan was to count a circuit's work, and to scan once that passes a scan's. Measuring the scans ended it.

| One core, ms | Circuit | Scan | Rerun |
|---|--:|--:|--:|
| One prefix of 20,000 is repriced, 400,000 calls | 1,650 to 2,200 | 4,800 to 5,700 | 1,470 |
| All prefixes are | 6,800 to 7,400 | 4,400 to 6,500 | 2,000 |
| Half of 1.5 million orders go, under a left join | 206 to 276 | 38 to 66 | 137 to 218 |
| The sum of invoices that have JSON | 640 to 800 | 4 | 67 |

For the prefixes the scan is the worst of the three. Elsewhere a budget would spend a scan's time in vain, and then scan. Rows are also no measure of work: a prefix costs a hundred times a sum's row.
A clock would measure it, but then a busy node answers in other ways than a test does. So each node of a circuit gives up by itself, before it begins, by counts that it already has.
**Nothing yet stops a circuit whose counts mislead it.**

To find such nodes, eleven shapes were asked under five large changes each, on 600,000 rows. Two were slower than their rerun, and neither for the reason that we guessed:

| Shape | Circuit, scan, rerun, ms | We guessed | The profile |
|---|---|---|---|
| A left join, a twentieth of the partners deleted | 59, 14, 62 | the search for their rows | 44% in a binary search of the deleted, for each of 600,000 partners, which were then all copied |
| The first ten rows, all changed | 162, 6, 35 | the sort | by reading, the same search for each row of the kept order |
| The two dearest rows of each customer, all changed | 54, 13, 86 | | a window sorts all its rows again, where a scan keeps only leaders |

Those searches now test bits, most of a join's side is read where it lies, and a window in which most rows move is left to its reader.

## Prefixes

| Option | Outcome |
|---|---|
| Keep the series' rows, however many | Below 2 million they were kept already. With 260,000 calls that circuit did not fit a node of 2,400 MiB, so repricing one prefix took 4.5 s: worse than the bug, at a smaller size. |
| Only an index from keys to calls | It serves few changed prefixes, and leaves a rise of all rates at three times the rerun. |
| **Pairs of a call and a prefix, and that index** | Chosen. The series' rows are never kept. New values follow the pairs, and new or deleted prefixes are searched for in their buckets. |

## Unread columns

A circuit could skip the unread columns as it runs, which needs no second circuit. But every kind of node would have to give rows with holes, and statements that share one run read different columns.
A circuit for each set of columns would have made every new `SELECT` a scan. So only dear columns are left out, and cheap ones stay.

The first test failed: a capture's `ORDER BY` ends with all its columns, so the JSON was read after all. After a group's keys no tie is left, and those keys become NULLs.
That first version read the residual's columns after it had added those NULLs. Under `ORDER BY … LIMIT` they then stood where the `SELECT` expects the sort keys, and it gave the wrong rows. A comparison with reruns found that before it was merged.

## Many rows, and many statements

A new kind of plan for a batch would have needed a case in both executors and every planner. A series of places with a lookup for each column is shared by all copies of a plan, is pruned by column, and needed none.
`Edit::Insert` still has single values, which are turned into vectors several times.

One change for all statements would miss a row that fails a `CHECK` until a later statement mends it. So a pass tests the values that each statement sets, and only ever acquits.
Whatever it cannot acquit is halved, down to the old check of single statements, which alone raises errors.

## What they gained

One core, in ms. The runs before and after were not made in turn, and those marked * are the finders' figures.

| Scenario | Before | After | Its rerun, after |
|---|--:|--:|--:|
| One prefix is repriced | 1,650 to 2,200 | 2 to 3 | 1,270 to 1,340 |
| All are | 6,800 to 7,400 | 48 to 95 | 1,140 to 1,380 |
| One is inserted | | 3 to 4 | 1,450 to 1,510 |
| Half the orders go | 206 to 276 | 35 to 39 | 166 to 236 |
| A quarter get another customer | 256 to 387 | 44 | 175 to 182 |
| The first ten rows, all changed | 162 | 11 | 20 |
| The two dearest rows of each customer, all changed | 54 | 17 | 77 |
| The sum of invoices that have JSON | 640 to 800 | 3 to 4 | 66 to 93 |
| 300 statements under a `CHECK` | over 10,000 * | 82 | |
| A promotion from a table | refused | 19 | |
| 200,000 inserted rows, three nodes | 3,000 to 5,000 * | **1,870** | 570 |

The last is still open. Of the five shapes of the survey that were asked again none is slower than its rerun, but several still take three or four times their scan.
