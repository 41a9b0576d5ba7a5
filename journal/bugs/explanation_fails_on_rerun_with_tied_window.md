# An explanation did not hold in PostgreSQL where a window had ties, or string_agg no order

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** PostgreSQL numbered the peers otherwise, and the relaxed query lacked the row. So too for `DISTINCT
ON` without `ORDER BY`.

**Cause.** We order peers by the columns that the query goes on to read, and relaxed SQL did not say so.

**Fix.** The binder notes how those columns are written (`language/src/bind/peers.rs`), and they are added to the call's
`ORDER BY`. Where that would change a frame's peers, a second window with the longer order does the sorting, which
PostgreSQL shares with the first. The list ends at a key that has no name in the `SELECT`; for a
subquery's hidden sort key, see `explanation_fails_where_a_window_inherits_a_hidden_order`.

**Test.** `no_tie_is_left_open` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** None.
