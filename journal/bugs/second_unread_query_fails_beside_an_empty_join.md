# A join without rows failed on an unread column of the second of two materialised queries

State: mended
Class: refused
Found by: not recorded

**How it showed.** `SELECT k FROM t LEFT JOIN many USING (k) LEFT JOIN one USING (k) WHERE q > 100` got `22012` if `many` was a union of 16 branches, and both had an unread column that fails. PostgreSQL gives no rows, as version 0.2.2 did.

**Cause.** The partial fix of `materialized_query_skips_an_unused_column` computes such columns in subqueries, which gates spare if the join has no row. Each branch of the first got a gate. The gate of the second, a copy of all that, was too large and left out.

**Fix.** There is a second subquery only if the first has no join and no union, and so one gate (`compute_if_any_row` in `language/src/build/unread.rs`).

**Test.** `crates/whatif/tests/golden/unread_columns_of_a_materialised_query.slt`.

**Cost.** Otherwise the unread columns of the second query raise no error, as in version 0.2.2.

**Later.** The code that raised such errors [was deleted](../where-we-stop-following-postgresql.md).
