# A condition outside a `MATERIALIZED` query can hide an error inside it

State: open
Class: wrong
Found by: the readers of version 0.2, and again a tester (a model), in earlier checks

**How it showed.** At first as a false error: `code::int > 1` was tested below the join inside the `WITH` query. That is still mended.
What is back is a missing one. `WITH shares AS MATERIALIZED (SELECT id, n / d AS share FROM t) SELECT share FROM shares WHERE id > 1` gives rows though `d` is 0 where `id` is 1. PostgreSQL gives `22012`, and so did b3086fd.

**Cause.** The query is copied in at each use. The code that raised errors in values which no row needs [was deleted in 0.4](../where-we-stop-following-postgresql.md).

**Fix.** In part: `build/fence.rs` puts `OFFSET 0` around a use that a failing condition could otherwise enter. A failing query that says `MATERIALIZED` should have that fence again, where it fails no sound query.

**Test.** `bugs/open/wrong/materialized_is_no_fence.py`. For what is mended, `dialect/subqueries.sql`.

**Cost.** No condition is pushed through a fence, and a capture folds no terms through one.
