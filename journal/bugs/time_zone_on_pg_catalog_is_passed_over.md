# `AT TIME ZONE` on `pg_catalog` gave the time in UTC

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `backend_start AT TIME ZONE 'Europe/Paris'` gave `backend_start`, and not the time on a clock in Paris.

**Cause.** DataFusion only labels the moment with that zone, and each of its times is shown in UTC.

**Fix.** Any zone but `'UTC'` is refused there, like all else that DataFusion computes in its own way (`pg_catalog/vetting.rs`).

**Test.** `the_catalogs_engine_is_given_only_what_it_computes_rightly_and_within_bounds` in `crates/whatif/tests/it/protocol.rs`.

**Cost.** That refusal, also of a `timestamp` constant, which was answered rightly. With `'UTC'` the type stayed `timestamptz` until [a later fix](pg_catalog_keeps_some_of_datafusions_ways.md).
