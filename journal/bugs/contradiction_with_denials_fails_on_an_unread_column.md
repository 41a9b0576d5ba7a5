# A materialised query failed on an unread column, though a contradiction with `NOT` leaves it unread

State: mended
Class: refused
Found by: not recorded

**How it showed.** `WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT k FROM w WHERE NOT (k <> 1 OR k <> 2)` got `22012` over a replicated table. PostgreSQL gives no rows. So did `(…) = false`, and `NOT (k > 1 OR NULL)`.

**Cause.** The fix of `contradiction_inside_an_or_fails_on_an_unread_column` looked for `AND` and `=` as they are written. PostgreSQL first moves each `NOT` inwards.

**Fix.** A denied `<>` counts as an equality, and a denied `OR` as a possible contradiction (`may_fix_a_value` in `algebra/src/one_time.rs`, `read_in_full` in `language/src/build/unread.rs`).

**Test.** `crates/whatif/tests/golden/unread_columns_of_a_materialised_query.slt`.

**Cost.** Under such a condition that is no contradiction, an unread column raises its error only if some row passes.

**Later.** The code that raised such errors [was deleted](../where-we-stop-following-postgresql.md).
