# A column of a materialised `WITH` query that nobody reads raises no error

State: open
Class: wrong

**How it showed.** `WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT k FROM w` gives rows though some `q` is 0, and so does a
query that is used twice. PostgreSQL gives `22012`, whatever its plan. No row that we give is wrong.

**Cause.** The query is copied in at each use. The fence of `materialized_is_no_fence` keeps conditions out of it, but unused columns are still pruned.

**Fix.** None has been tried. The fence would have to keep every column that can fail.

**Test.** `bugs/open/wrong/materialized_query_skips_an_unused_column.py`.

**Cost.** None.
