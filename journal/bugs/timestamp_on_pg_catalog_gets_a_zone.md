# A `timestamp` on `pg_catalog` was shown as a `timestamptz`

State: mended
Class: wrong

**How it showed.** `SELECT '2026-03-04 05:06:07'::timestamp FROM pg_namespace` gave `2026-03-04 05:06:07+00`.

**Cause.** Each of Arrow's timestamps was taken to have a zone.

**Fix.** One without a zone is a `timestamp` (`pg_catalog/results.rs`).

**Test.** `columns_and_arrays_on_the_catalog_are_spelt_as_in_postgres` in `whatif/tests/it/protocol.rs`.

**Cost.** The times in the library's views of statistics, which it declares without a zone, are now described as `timestamp` too.
