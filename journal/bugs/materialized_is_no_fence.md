# A condition outside a `MATERIALIZED` query can hide an error inside it

State: open
Class: wrong
Found by: the readers of version 0.2, and again a tester (a model), in earlier checks

**How it showed.** At first as a false error: `code::int > 1` was tested below the join inside the `WITH` query. That is still mended.
What is back is a missing one. `WITH shares AS MATERIALIZED (SELECT id, n / d AS share FROM t) SELECT share FROM shares WHERE id IN (2, 3)` gives rows though `d` is 0 where `id` is 1. PostgreSQL gives `22012`, and so did b3086fd.

**Cause.** The query is copied in at each use. The code that raised errors in values which no row needs [was deleted in 0.4](../where-we-stop-following-postgresql.md).

**Fix.** In part. `build/fence.rs` puts `OFFSET 0` around a use that a failing condition could otherwise enter. In a plain query it also does so where PostgreSQL is sure to read
the whole: the rows are only filtered, sorted and grouped, by comparisons with constants of which at most one is `=`. With other conditions its planner may find a contradiction, and imitating that [failed sound queries](../where-we-stop-following-postgresql.md).

The same fence was tried in a capture, written by hand. Any arithmetic can fail, and a sum of `seconds * rate` over 100,000 calls went from 21 terms to 100,011. So a capture still misses the error.

**Test.** `bugs/open/wrong/materialized_is_no_fence.py`. For what is mended, `dialect/subqueries.sql` and `golden/condition_outside_a_materialised_query.slt`.

**Cost.** No condition is pushed through a fence, and a capture folds no terms through one.
