# With only a named scenario in the search path, no capture was found

State: mended
Class: refused
Found by: not recorded

**How it showed.** After `SET search_path = spring`, which is what JDBC's `currentSchema` does, `SELECT * FROM takings` got `42P01` for `pg_temp.takings`.

**Cause.** The scenario was asked for the name that the ordinary schemas had made of it, also when they had found nothing.

**Fix.** It is then asked for the name as it is written (`session/src/resolve.rs`).

**Test.** `crates/whatif/tests/golden/scenario_is_never_passed_over.slt`.

**Cost.** None.
