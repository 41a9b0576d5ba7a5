# Circuits in the running service

A circuit answers one open plan over some terms on one node. A scenario has a `SELECT` around it, and its terms may lie on many nodes.
This page tells how the two were joined. The code is `algebra/src/stage/open.rs`, `dataflow/src/wired/` and `capture/src/levels/circuits.rs`.

## What a circuit is kept for

| Option | Why not, or why |
|---|---|
| Stage the whole statement, and keep a circuit for each stage | A dashboard's twelve `SELECT`s would have twelve sets of circuits, and an ad hoc one none. |
| Gather the capture's rows, and then run the `SELECT` | A bill for each customer would cross the network in order to be summed. |
| **Stage the residual alone, once.** Its last stage is a source of the `SELECT`, which each run computes for its own shards | Chosen. The price is that the `SELECT`'s filters and unused columns spare the circuit nothing. |

The columns and the order at the top of a residual (its *head*) go to the `SELECT`. Otherwise an `ORDER BY` in a capture would gather all its rows.
So does a last stage that only merges a few gathered rows, which saves a hand-over between threads.

The stages are found by a digest that the level keeps, so a request stages and hashes no plan. The open plan still travels, since a node without a circuit needs it, but it is encoded once and each node decodes it once.
On three nodes, with `platform`'s bill at 300,000 rows, a holder then took 3.5, 4.5 and 3.2 ms for 3.8, 4.9 and 4.9, in runs of 400 in turn on a busy machine. The profile had promised 0.3 ms, so the last pair is noise.

## Who builds

The first thought was that a holder builds what it finds missing. But a later stage reads gathered rows, and the holder has only those of the scenario at hand.
A circuit that is built from them is right, and slow for every other scenario. So a holder only tells that it has missed one, and the coordinator then runs the *baseline* through all stages.
The same run serves after a commit and for a new level. After a restart each node builds those that need no other node, or every node would ask every other.

A refresh is different: its circuits [follow](following-a-refresh.md), which needs no baseline, so a holder does that wherever it first meets the new version.

## The first request

| After | The statement waits for | Why |
|---|---|---|
| a refresh | its own node's circuits to follow | That is cheap, and the request that comes straight after would otherwise do it again beside the background work. |
| most captures | nothing | The builds would add about a fifth to a capture, and a first scan takes a few tens of milliseconds. |
| a capture that took over 2 s, and over a microsecond a row | all circuits | Its residual is slow to scan too. An estimate of the joins was thought of and not tried: it cannot see how few values `left(square, 1)` has. |

Of 33 captures only `haulage_tender` is of the last kind. Its first request took seconds and the median of five 267 ms; now both take 14. **Its capture went from 2.9 to 6.8 times the plain query** (one run each).

## Runs of shards

One circuit serves a run of shards, since each pass has a fixed cost. Cutting a node's shards into equal runs would have changed every run when the node took over one shard of another.
So a request is covered by the runs that have a circuit, and only the rest is scanned and then built.

A cached table is named by its recipe, which fixes its rows but not their order. A circuit knows rows by their place. So its key has the digests of the pieces' bytes.

## Keys that may be set

Under `UPDATE calls SET *` the distribution key is a new column, and the planner would gather or shuffle everything above it. The usual stages presume that it stays.
A scenario that sets it gets a second wiring without the presumption, and circuits of its own.

## Memory

This is how it began. [The present rule](room-for-circuits.md) replaced it after the second run on 200 machines.

Circuits have a cache of their own, a quarter of the node. In the levels' cache they would have pushed out the levels that they are built from, and a larger share there would have let larger levels be made.
A circuit that does not fit is remembered with the room that it had, also over refreshes, and tried again only with twice as much.

That room was at first also the limit for the work of building. `best_plan` keeps 200 MiB of 384, and was refused for what it needs on the way. A build may now take three times its room: `launch_a_plan` went from 50 ms to 5.0.
And circuits that were built ahead counted as in use for 30 s, so they kept out one that a scenario was scanning for. Now they give way to that, though not to each other.

## Several statements, one scenario

A dashboard sends a dozen `SELECT`s with one scenario. They now form a *company* on each node, of which one runs each circuit.

| Option | Why not, or why |
|---|---|
| Keep the last answers for a second | It is a cache of results, and a benchmark that repeats a statement would measure it. |
| Share only while the circuit is running | Scans wait in a line, so the second statement comes to the circuit just after the first has left it. |
| **Join before any line, and keep the rows until the last member ends** | Chosen. It needs no timer, and a lone statement keeps nothing. |

| One core, 5 million calls, a bill for each of 15,827 customers; ms, medians of 7 | One query | Twelve, before | Twelve, after |
|---|--:|--:|--:|
| One plan's rate | 3.9 to 4.5 | 37 | 12.8 |
| All rates | 7.0 to 7.4 | 67 | 14.3 |
| The discount of all short calls | 9.9 to 12.3 | 120 | 14.2 |

So twelve cost at most twice one only where the scenario takes 7 ms or more. Each further query costs 0.4 to 0.8 ms for itself. A stage that reads gathered rows is not shared.
The fuzzer found that the first version crashed on an answer without rows (seed 65137, before it was landed).

## Tables beside a scenario

One table in a `SELECT`, or in a statement's subquery, took its whole stage to the table executor. Now the columns that a run needs of a small table are read once, and kept with the table's version.
A rerun stays wholly on the table executor, since it is what confirms the other.

| The same set-up, ms | Alone | With a table, before | After | With the baseline |
|---|--:|--:|--:|--:|
| 15,827 bills, one rate | 4.7 | 6.0 | 4.3 | 5.0 |
| 189,086 monthly bills, one rate | 2.6 | 19.4 | 9.9 | 9.2 |
| A statement with `IN (SELECT … FROM plans …)` | | 4.0 | 3.1 | |

What is left for the monthly bills is a join on two keys, at 35 ns a row. To wire the `SELECT` too, for a shape that recurs, would make that cost only the change. It was not built.

`SEEK` over 1,001 values took 160 to 210 ms, and we suspected its choice between one plan and circuits. But a range so short is tried whole, and 33 points took 33 ms. Nothing was changed.

## The former evaluator

It is deleted: 2,400 lines of patches, slices, samples and meters, with their runner and the sampling of terms. `SET circuits = off` stays, and now has a scenario scan, as a shard without a circuit does. The fuzzer needs that to reach scans.
Two things were lost with it. A shard without a circuit has no patches. And a scenario that names one customer in its statements asks all shards.

## Wrong guesses

- The head was left without a `Keep` where a residual ends in an aggregate, so the columns came in the order of their numbers. 150 of the fuzzer's seeds passed with that. A test of five plain queries did not.
- A circuit's trace counts no terms as read, so every scenario looked light, and none asked for a level that is sorted by what it picks. The rows recomputed count now, and a sieve is the sign of scatter.

## Left to do

- On several nodes a residual that shuffles is scanned whole. Its parts below the shuffle could each be wired.
- A scenario that names one customer goes to all shards. To ask one, the coordinator would need the others' totals, anew after each refresh.
- The `SELECT`'s filters and unused columns spare a circuit nothing.
- A second holder has no circuits, so a hedge is a scan.
- After a restart no folded level is made ahead.
- [A cold request](a-cold-request.md) still takes 2 ms.
