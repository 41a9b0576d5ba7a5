# A column of a materialised `WITH` query that nobody reads may raise no error

State: open
Class: wrong

**How it showed.** `WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT k FROM w` gave rows though some `q` is 0, and so did a query that is used twice. PostgreSQL gives `22012`.
It still does so if `w` is joined to another table, stands in a union or under a limit, is tested on a group key, or is captured. No row that we give is wrong.

**Cause.** The query is copied in at each use. The fence of `materialized_is_no_fence` keeps conditions out of it, but unused columns are still pruned.

**Fix.** In part. Where PostgreSQL is sure to read the query to its end, the unused columns that can fail are computed behind a fence (`keep_unread_errors` in `language/src/build/fence.rs`). That mends both cases that first showed it.
It was not carried to the other places, since PostgreSQL computes only the rows that it fetches: under a limit, or beside a join's other side that has no rows, it answers, and a fence would fail. Telling those apart needs the other side's rows first,
as a gate has them. A capture folds no terms through a fence, so it gets none.

**Test.** `bugs/open/wrong/materialized_query_skips_an_unused_column.py`. What is mended is in `crates/whatif/tests/golden/unread_columns_of_a_materialised_query.slt`.

**Cost.** Those columns are computed, and no condition is pushed into such a query.
