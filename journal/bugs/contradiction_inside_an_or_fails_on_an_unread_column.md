# A materialised query failed on an unread column, though a contradiction inside an OR leaves it unread

State: mended
Class: refused
Found by: not recorded

**How it showed.** `WITH w AS MATERIALIZED (SELECT k, q, 1 / q AS r FROM s) SELECT k FROM w WHERE (k = 1 AND k = 2 AND q > 0) OR (k = 1 AND k = 2 AND q < 0)` got `22012`. PostgreSQL and 0.2.2 give no rows.

**Cause.** The partial fix of `materialized_query_skips_an_unused_column` looked for contradictions and one-time tests only among the outermost conjuncts. PostgreSQL first takes out of an `OR` what its arms have in common.

**Fix.** A conjunction at any depth counts (`read_in_full` in `language/src/build/unread.rs`).

**Test.** `crates/whatif/tests/golden/unread_columns_of_a_materialised_query.slt`.

**Cost.** Under such a condition that is no contradiction, an unread column raises no error, as in 0.2.2.

**Later.** The code that raised such errors [was deleted](../where-we-stop-following-postgresql.md).
