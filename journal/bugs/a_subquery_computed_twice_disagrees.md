# Rows vanished in some runs of a query over a float sum or over groups of a plain numeric

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The two copies of a `WITH` query, or the outer rows and their domain, differed in a last digit or in 1.0 against 1.00, and were then compared.

**Cause.** Those folds depend on the order in which shards answer.

**Fix.** `build/repeatable.rs` makes what is computed twice independent of order: float sums add their terms from the least up, and equal values are chosen and sorted by their spelling. The stage planner no longer copies a float sum. Computing once was set aside: the copies are pruned and filtered apart, and a shared result would have to be gathered on one node.

**Test.** `golden/computed_twice.slt`, and `dialect/subqueries.sql`.

**Cost.** Only in what is computed twice: the terms of one float sum are sorted, and have to fit in one node's memory, and `min`, `max` and group keys of plain numerics, floats and intervals go through text. `Function::Spelled` is a new variant, so a node of 0.2 refuses such plans.
