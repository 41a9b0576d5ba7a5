# Runs: the order of the rows that one row makes

Five wrong answers had one cause. A plan's order was decided by three functions with a catch-all arm each, and was either of all rows or of none. But `FROM invoices, unnest(addons)` has neither:
the invoices have no order, and each one's members do. `Order::of` in `language/src/build/inherit/` now derives it by one exhaustive match, and `expose` spells it out.

## What a run follows

Our rows have no numbers, so a run needs something by which its rows stay together.

| Option | Why not, or why |
|---|---|
| The place alone | Right for `GROUP BY id`. Two invoices in one group are interleaved, which no plan of PostgreSQL's gives. |
| All columns of the table | A capture would depend on columns that its query does not name. Two equal rows still interleave. |
| One `row_number()` over all rows | It gathers the table on one node, and any change renumbers all rows. |
| The columns that are read, and a number among equal rows | The sort would hold a document once for each of its members. |
| **The same, with a digest for each list or document** | The window is partitioned, so it spreads, and conditions pass it. |

The number is counted below the series. Above it, rows that a lateral side leaves tied would be numbered as if they came from different rows.
The raw column stays in the window's partition, or a comma join's equality could not pass the window, which would then sort a product.

## Which joins have runs

The first plan was to treat every join as a nested loop. That is always an order which PostgreSQL could give, but `calls JOIN (SELECT DISTINCT ON … ORDER BY …) … LIMIT 10` would have sorted all calls, and
sound captures would have been in doubt. So only a join that PostgreSQL must make a nested loop has runs: a lateral one, or one without an equality.

Decorrelation took a lateral side's sort away. Exposing its keys at once would have added windows to plans that never show the order, and sent them through a domain. A set of marked columns in the builder does not
survive a recursion's step, which is renumbered. So the mark is in the plan, as a sort without keys, and goes when the plan is finished.

A client's `LIMIT` over a series alone still streams. Without a limit nothing is sorted for a client, as for `VALUES`.

## Recursions

The step now inherits an order like any plan, over a last round that is sorted. That hands the seed's keys through subqueries. A step that adds keys needs more:

| Option | Why not, or why |
|---|---|
| A path of all places so far, as a text | It goes row by row, but grows with the depth: 100,000 rounds would hold over 100 GB. |
| The executors number each round | Numbers of different shards do not compare, and circuits would need them too. |
| **A window in the step numbers the round** | One key, and no executor changes. Such a recursion runs on one node and has no circuit by rounds. `sources()` takes the window out again. |

## Through sorts, windows and joins

A tester then lost a list's order behind a keyed join, a window and an `ORDER BY`. SQL leaves all three open, and PostgreSQL reverses a side that it hashes. But what it usually gives is the list's order, and by value is an order that it never gives.

To let every sort over runs inherit would have added a window to each `FROM t, generate_series(1, 12) m ORDER BY id, m`, and put its captures in doubt. So `inherit/members.rs` follows the columns that come from each series, and a sort inherits only if
its keys read none of them, and if ties by value would give another order. For a rising series they give the same.

A client's `LIMIT` over a join that has runs sorted the whole product. To stream it, as 0.6 did, would rest on the executor's choice of sides. Instead it takes as many leading rows as the limit, among those that have a partner, and sorts only their runs.

## Wrong guesses

Five of the first forty test queries differed from PostgreSQL, and in each it was PostgreSQL that lost the order: it sorts to group or to partition, and its sort is not stable. Those tests now take one key.

The upgrade was to find the wrong captures by their plans, and at first trusted the very example. It pairs two plans' windows by position, to forgive further tie-breakers, and the new window that numbers
alike rows shifted the pairs, so that all tie-breakers were forgiven. Such windows are now left out of the pairing, and plans whose windows do not pair up are compared whole.

I first meant to leave relaxed SQL open where a run is made in a subquery and shown further out, since the identity is known only once the outer query is bound. An older test showed that explanations would
then lack their row. So the identities are looked up when the whole query is bound, and each item without an order is numbered by its own.

## What is left

Where a subquery makes runs from a join of several tables that has equal rows, or its select list makes them from any join, relaxed SQL cannot fix the order of the runs. The members keep theirs,
but PostgreSQL may take the runs in another.
