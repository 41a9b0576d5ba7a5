# A query on `pg_catalog` with a large `LIMIT` ends the node

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** A failed allocation aborted the process.

**Cause.** DataFusion's top-k aggregation takes room for the `LIMIT` at the start, and other functions size their memory
by a constant too.

**Fix.** That rule is off, and only listed functions are allowed (`pg_catalog/vetting.rs`).

**Test.** `the_catalogs_engine_is_given_only_what_it_computes_rightly_and_within_bounds` in
`whatif/tests/it/protocol.rs`.

**Cost.** Other functions, `unnest` and grouping sets get `0A000` on `pg_catalog`.
