# A column of a materialised `WITH` query that nobody reads may raise no error

State: mended
Class: wrong
Found by: a reader of the documents

**How it showed.** `WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT k FROM w` gave rows though some `q` is 0, and so did a query that is used twice. PostgreSQL gives `22012`.
It still does so if `w` is read only by a subquery, under a limit without `ORDER BY` or with a join, or by a join that has no rows; beside another subquery that can fail; or in a capture. No row that we give is wrong.

**Cause.** The query is copied in at each use. The fence of `materialized_is_no_fence` keeps conditions out of it, but unused columns are still pruned.

**Before 0.6.** In part (`language/src/build/unread.rs`). Where PostgreSQL is sure to read the query to its end, the unused columns that can fail are computed behind a fence: also in a branch of a set operation, in a full join, in another such query, and under a limit
that has to sort first. The table executor skips no file below them, as it did for `WHERE k = 99`. A join reads the query to its end if it has a row, so there they are computed by a subquery that the join's rows ask for.

Of 6,000 random statements over such a query, version 0.2.2 missed the error in 1,844 that fail in each of eleven plans of PostgreSQL's (by `enable_*`). Now 1,183 do, five of them new: see `contradiction_with_denials_fails_on_an_unread_column`.
Four newly fail where PostgreSQL's usual plan answers and others fail. In those `w` is left-joined to rows whose keys are all NULL.

What is left depends on how far PostgreSQL has read when it stops, and so on the order of the rows, or on which side of an empty join it begins. Nothing was built for that. A capture folds no terms through a fence, so it gets none.
A column that is read can likewise miss its error, in a file that a condition outside the query lets a scan skip.

The fuzzer's seed 8410570, with `--wide`, is akin: `k IN (SELECT … GROUP BY k HAVING sum(a * b) IS NOT NULL)` gave no error for a group that matches no `k`, where PostgreSQL overflows. From reading, the second try sieves it as it does a correlated subquery,
from which the plan no longer tells it apart. That was not mended.

**Reopened.** [The promise was narrowed](../where-we-stop-following-postgresql.md) to allow it in 0.4, and the partial fix above was deleted, so its forms miss their errors again. That mended nothing, and the promise is as before.

**Fix.** A [side check](../side-checks.md) computes such columns, and the aggregates of an `IN` or `EXISTS`. [Further forms](correlated_materialized_query_skips_an_error.md) have a page of their own.

**Test.** `golden/side_checks.slt`, `golden/unread_columns_of_a_materialised_query.slt`.

**Cost.** A capture keeps terms for a check that its classes reach.
