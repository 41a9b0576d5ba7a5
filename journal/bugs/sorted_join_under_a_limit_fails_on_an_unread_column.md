# A join under `ORDER BY` and `LIMIT` failed on an unread column in a row that PostgreSQL does not reach

State: mended
Class: refused
Found by: not recorded

**How it showed.** `WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT t.k FROM t JOIN w USING (k) WHERE t.k IN (SELECT k FROM u) ORDER BY 1 LIMIT 1` got `22012`. PostgreSQL's usual plan answers, as version 0.2.2 did.

**Cause.** The partial fix of `materialized_query_skips_an_unused_column` took it that a sort reads all rows of the join. PostgreSQL can take the order from one side, and loop over `w` only until the limit is reached.

**Fix.** A join under a limit is not taken to be read in full (`has_to_sort` in `language/src/build/unread.rs`).

**Test.** `crates/whatif/tests/golden/unread_columns_of_a_materialised_query.slt`.

**Cost.** Where PostgreSQL does sort such a join, the unread column raises no error, as in version 0.2.2.

**Later.** The code that raised such errors [was deleted](../where-we-stop-following-postgresql.md).
