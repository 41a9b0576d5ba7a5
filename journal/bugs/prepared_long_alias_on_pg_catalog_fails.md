# A prepared query on `pg_catalog` failed if it had an alias of over 63 bytes

State: mended
Class: refused
Found by: not recorded

**How it showed.** Once it had been described, each execution got `0A000`, "cached plan must not change result type". No release had this.

**Cause.** The fix of `long_alias_on_pg_catalog_stays_whole` truncated the names for the execution, and not for the description.

**Fix.** They are truncated in `catalog_query`, which both go through.

**Test.** `a_prepared_query_on_the_catalog_runs_with_a_long_alias` in `crates/whatif/tests/it/protocol.rs`.

**Cost.** None.
