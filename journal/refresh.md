# Refreshing from what changed

**The problem.** `REFRESH CAPTURE` made the whole capture again, so one more day of calls cost as much as the year before it.

## What is maintained

| Option | Why, or why not |
|---|---|
| Capture the new rows alone, and have scenarios read both captures | Right only if the whole query is a sum over rows. A monthly bundle, a window or a ranking is not. |
| Update the finest terms, and choose and sum up the levels again | The levels are a third to most of a capture's cost, and grow with the history. |
| **Treat every table of terms as a materialised view** | Each already has its definition, over tables or finer terms, because scenarios recompute and correct them. |

Only the last was built. A real change enters the corrections of [factorised.md](factorised.md) at a scan, where a scenario's enters at a `Vary`.
Above that the rules are the same code. Variables and the polynomials of `WHY NOT` are tables of terms too, and needed nothing.

What the stored plans presume had to be found by reading every use of statistics: that some columns have no NULL, and that
the key of an outer join is unique. Both are checked. A wrong guess, caught on paper: that any stored column can be the key of a run.
A coefficient cannot, since its values change when like terms are merged.

## Taking terms out

| Option | Why, or why not |
|---|---|
| Store terms with negative coefficients | A group that has lost all its rows would still show, and so would its old `max`. |
| Store the rest of the affected segments again | Built first. Scenarios never know, but it costs about 130 ns for each term that is kept, so one changed customer cost a good part of a new capture. |
| **Mask the runs that go, by their keys** | At first rejected, because scenarios pay for it. After five changes that leave masks and layers, they take about 1.3 times as long. So a segment is stored again once a sixth of it is masked, or it has more than two masks. |

A swapped run gets a layer of its own, and each layer has its own ranges. The next day's refresh then
finds that only that layer can hold the current month. Layers are merged when the smaller ones reach a third of the largest,
or an eighth where they may repeat its groups.

**A new price** touches few rows and nearly all calls, so by the rules above it cost as much as a new capture. But a term only carries the
captured price as the label of its variable. `correct/relabel.rs` writes the new label into the terms, and reads no call.
Asking whether that is possible had no limit at first. After an expired month it took 7 s, four times a new capture, only to learn that it was not.

**Which key** the changed runs are listed by decides everything: for a day of calls the month is best, for a changed customer the customer.
No rule on the plan alone got both. Up to four keys are tried on the data, and the one that leaves least to read is taken.

## When not to

The work is estimated beforehand, in rows read, and at 0.8 of a new capture's the refresh captures afresh. That bounds no time: a correction
may give up halfway, as one does when a deleted row may have held its group's `max`. Levels and layouts were chosen for the sizes of their day, so a table that has doubled or halved is captured afresh too,
which is amortised. Of all these constants only the 130 ns was measured. The others are guesses, tried on the two workloads.

## Who refreshes by itself

| Option | Why, or why not |
|---|---|
| The node that commits a load refreshes its captures | Loads get slower, a lake has no such node, and a crash in between loses the refresh. |
| A lease in the catalog for each capture | Correct, but more state and more writes, to prevent only what the commit already makes harmless. |
| **The holders of the shard that the name hashes to, in turn** | Nothing is elected or stored. A lost node delays the work by five seconds, and two that race waste one refresh. |

## A bug that the fuzzer did not find

A correction's plan could give two columns one number. It showed as an abort in a benchmark of other work, after 1,800 fuzzed
refreshes had passed, and it could as well have been a wrong answer. It was in main from 051af24 to 36b527e, and in no release. Every plan of a refresh is now checked for it before it runs.

## How it came out

[docs/speed.md](../docs/speed.md#keeping-captures-current) has the times. A day costs 120 to 200 ms on one core, with one year of history or four.
Next to try: moving an inner aggregate above its joins, so that a day does not read its month again, and keeping the month in terms
that would only need it to expire.

At 36b527e `whatif-bench fuzz --with-changes` ran 5,780 cases, 580 of them on three nodes: 45,675 changes, as many refreshes and 387,787 scenarios.
Two refreshes in three, 30,979, worked from what had changed. Six cases differed from PostgreSQL, and none through a refresh. One was a lost row of
the term executor's (seed 400038, mended by 6d3daef). Four are about which of two errors is raised, or whether one is in a value that is
not needed (200468, 220109, 320280, 420406). One is whether a group of `0` and `0.00` shows as the one or the other (500072).
