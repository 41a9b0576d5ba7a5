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

The stages are found by a digest that the level keeps, so a request stages and hashes no plan. It still encodes the open plan for other nodes, which need it if they have no circuit.

## Who builds

The first thought was that a holder builds what it finds missing. But a later stage reads gathered rows, and the holder has only those of the scenario at hand.
A circuit that is built from them is right, and slow for every other scenario. So a holder only tells that it has missed one, and the coordinator then runs the *baseline* through all stages.
The same run serves after a commit and for a new level. After a restart each node builds those that need no other node, or every node would ask every other.

## Runs of shards

One circuit serves a run of shards, since each pass has a fixed cost. Cutting a node's shards into equal runs would have changed every run when the node took over one shard of another.
So a request is covered by the runs that have a circuit, and only the rest is scanned and then built.

A cached table is named by its recipe, which fixes its rows but not their order. A circuit knows rows by their place. So its key has the digests of the pieces' bytes.

## Keys that may be set

Under `UPDATE calls SET *` the distribution key is a new column, and the planner would gather or shuffle everything above it. The usual stages presume that it stays.
A scenario that sets it gets a second wiring without the presumption, and circuits of its own.

## Memory

Circuits have a cache of their own, a quarter of the node. In the levels' cache they would have pushed out the levels that they are built from, and a larger share there would have let larger levels be made.
A circuit that does not fit is remembered with the room that it had, and tried again only with twice as much.

## Wrong guesses

- The head was left without a `Keep` where a residual ends in an aggregate, so the columns came in the order of their numbers. 150 of the fuzzer's seeds passed with that. A test of five plain queries did not.
- A circuit's trace counts no terms as read, so every scenario looked light, and none asked for a level that is sorted by what it picks. The rows recomputed count now, and a sieve is the sign of scatter.

## Left to do

- A refresh builds all circuits anew, since they are kept by manifest.
- On several nodes a residual that shuffles is scanned whole.
- A stage with a circuit is weighed as the scan that it may turn out to be, so on a long level it waits in the scans' line.
- A scenario that names one customer in its statements goes to all shards. The former evaluator asked one.
- The cost of wiring a request has not been timed apart. [The whole has](circuits.md#against-05-through-the-wire).
