# A `timestamp` on `pg_catalog` was shown as a `timestamptz`

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT '2026-03-04 05:06:07'::timestamp FROM pg_namespace` gave `2026-03-04 05:06:07+00`.

**Cause.** Each of Arrow's timestamps was taken to have a zone.

**Fix.** One without a zone is a `timestamp` (`pg_catalog/results.rs`). That alone took the zone from the times in `pg_stat_user_tables` and from `date_trunc` of a date,
which the library and DataFusion make without one. Both are given it (`context.rs`, `dates.rs`).

**Test.** `columns_and_arrays_on_the_catalog_are_spelt_as_in_postgres` in `whatif/tests/it/protocol.rs`.

**Cost.** One more relation is derived when the listing changes.
