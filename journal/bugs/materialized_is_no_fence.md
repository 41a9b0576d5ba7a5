# A condition failed on rows that a MATERIALIZED query had left out

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `code::int > 1` was tested below the join inside the `WITH` query.

**Cause.** The query was copied in with nothing around it.

**Fix.** `build/fence.rs` puts `OFFSET 0` around a use that a failing condition could otherwise enter, and around a failing query that says `MATERIALIZED`. The stage planner gathers nothing for it.

**Test.** `dialect/subqueries.sql`, and `golden/computed_twice.slt`.

**Cost.** No condition is pushed through a fence, and a capture folds no terms through one.
