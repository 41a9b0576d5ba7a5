# Missing and low numbers

**The problem.** 30,103 calls matched no price. `WHY NOT` could only propose billing calls twice, since the bills were there, and low.
One missing customer took twice the whole query to explain. And `WHY NOT` multiplied a capture's bytes.

The figures are for monthly bills of 5 million calls, with three joins and three filters, on one core of a busy machine.

## One customer

The trials were narrow already. The time went into running each relaxed query in full, because a set explains a row only if its query
fails on *no* row.

| Option | |
|---|---|
| Read only the rows in question | Wrong: dropping a `HAVING` that guards a division would be given as an explanation. |
| **Prove from the columns' ranges that no row can fail** (`whynot/src/safety.rs`) | What is done. A sum is bounded by its values and the product of the joined rows. |
| Remember that a plan has run | Done where the proof fails. It helps the baseline's second question, and no scenario with fresh values. |

The first proof never succeeded on these bills, and the remembered runs hid that: only fresh values showed 600 ms in place of 40. The clues' own counts were cast to `bigint`.
A quotient by a sum or a count, and so `avg`, is still not proved, and such a query is read whole.

Five customers each, in ms. The new build had our own crates at optimisation level 1, and the two did not run in turn, so only the ratios mean much.

| | 1f0d1c4d | 488d9d21 |
|---|--:|--:|
| The plain query | 957 to 1,371 | 714 to 1,140 |
| `WHY NOT` | 137 to 201 | 30 to 47 |
| … under fresh prices | 203 to 349 | 32 to 47 |
| … for a customer without calls | 250 to 329 | 9 to 13 |
| … with `ALL` | | **48 to 79** |
| `trace()` | | 32 to 39 |

That is about a twentieth, and with `ALL` a fifteenth. Probably most of it is the one shard in eight of `calls` that clues and `trace()` read, whose files are not sorted by customer.

## Bytes

| | MB |
|---|--:|
| Without `WHY NOT` | 6.6 |
| With it | 21.7 |
| Without the second copy, which had the clues | 12.2 |
| `ALL`: without `WHY NOT`; with it, before; now | 57.7; 67.2; 57.7 |

Where that copy is estimated at over 400,000 terms, the clues now come from the pinned tables, for the rows in question. They are then those of the scenario too.
The other 5.6 MB decide the verdict. Pins cannot replace them, since a capture answers after its tables are dropped.

## `trace()`

The relaxable query was the obvious base, and the wrong one. There a join's other conjuncts are filters. A price that is valid between two dates
would show as a join that multiplies the calls and two filters that drop most, and not as calls without a price. So the binder marks a join whole.

Which rows "would feed" a row, if they are dropped before they meet the table that the question is about? To relax everything and count would
count a row once for each later partner. Instead the question is carried down as a semi-join, and the counts are taken on the way up.

Each operator has a plan of its own. For one customer those read a few held rows. For a whole table they take about three plain queries;
one pass for a chain of filters would save a third of the plans, and was not built.

The rows without a partner in `no_source` are the same walk with everything relaxed, counting each join's right side.

The counts and examples are held to plain SQL on PostgreSQL for chains of inner and left joins. On the `WHY NOT` fuzzer's queries, `trace()` is only required to run.
