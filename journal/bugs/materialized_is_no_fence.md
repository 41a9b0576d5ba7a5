# A condition outside a `MATERIALIZED` query can hide an error inside it

State: mended
Class: wrong
Found by: the readers of version 0.2, and again a tester (a model), in earlier checks

**How it showed.** At first as a false error: `code::int > 1` was tested below the join inside the `WITH` query. That is still mended.
What is back is a missing one. `WITH shares AS MATERIALIZED (SELECT id, n / d AS share FROM t) SELECT share FROM shares WHERE id > 1` gives rows though `d` is 0 where `id` is 1. PostgreSQL gives `22012`, and so did b3086fd.

**Cause.** The query is copied in at each use. The code that raised errors in values which no row needs [was deleted in 0.4](../where-we-stop-following-postgresql.md).

**Before 0.6.** In part: `build/fence.rs` puts `OFFSET 0` around a use that a failing condition could otherwise enter.

A fence for the query's own errors was built for 0.5, and taken back. It stood only where PostgreSQL is sure to read the whole: the rows are just filtered, sorted and grouped,
by comparisons with constants of which at most one is `=`. The query above then failed as it should. But any arithmetic can fail, so a tester (a model) found sound queries that it broke:
one row of a join or a grouping of 200,000 long rows got `53200` on a node of 256 MiB. Written by hand in a capture, the same fence took a sum of `seconds * rate`
over 100,000 calls from 21 terms to 100,011. To lose those answers is worse than to miss an error in a row that nobody asks for.

**Fix.** A [side check](../side-checks.md) computes what can fail in the query, for all its rows, and leaves the answer its plan. [Further forms](correlated_materialized_query_skips_an_error.md) have a page of their own.

**Test.** `golden/side_checks.slt`, `golden/unread_columns_of_a_materialised_query.slt`.

**Cost.** What can fail is computed once more, unless the answer computes all of it.
