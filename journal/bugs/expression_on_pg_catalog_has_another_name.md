# On `pg_catalog`, an expression without an alias had another name than in PostgreSQL

State: mended
Class: wrong
Found by: not recorded

**How it showed.** The column of `SELECT backend_start::text FROM pg_stat_activity` was named `pg_catalog.pg_stat_activity.backend_start`, and in PostgreSQL `backend_start`. The alias `"a(b)"` became `a`.

**Cause.** DataFusion names a column by its expression, and only the name of a call was corrected.

**Fix.** The finished answer is given the names that the query's text has for its columns (`pg_catalog/naming.rs`). For those that come through a `*`, see `pg_catalog_keeps_some_of_datafusions_ways`.

**Test.** `columns_and_arrays_on_the_catalog_are_spelt_as_in_postgres` in `whatif/tests/it/protocol.rs`.

**Cost.** The query is parsed once more.
