# `regexp_replace` and `SIMILAR TO` on `pg_catalog` outlast a timeout

State: mended
Class: crash
Found by: not recorded

**How it showed.** With a long text and a pattern of thousands of states, each ran on for seconds after a timeout of 0.4 s.

**Cause.** Both are DataFusion's, and take a batch of 256 rows without a checkpoint.

**Fix.** `pg_catalog/patterns.rs` hands `regexp_replace` to `exact`, within the bounds that the catalog's other functions have.
`SIMILAR TO` is refused, as it is on tables: DataFusion read its pattern as that of `~`, so its answers were wrong too.

**Test.** `a_timeout_stops_a_replacement_on_the_catalog` in `protocol.rs`.

**Cost.** On `pg_catalog`, `SIMILAR TO` gets `0A000`, and so do the replacements that are refused on tables, such as those with a quantifier that is not greedy.
