# sources() gave both of two identical rows where a LIMIT was over a join or under an aggregate

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `LIMIT 1` took one of two rows that were alike, and both were given as sources.

**Cause.** There, `provenance/src/lineage.rs` traces rows by their values.

**Fix.** Where a limit, or a window that depends on the order of peers, sees a table's own rows, those that are equal are
numbered, and its ties are broken by the rows that its input comes from (`provenance/src/twins.rs`). That also mends `DISTINCT ON`,
a test of `row_number()`, and rows that differ only in columns which the query does not show.

**Test.** `crates/whatif/tests/golden/sources_tell_twins_apart.slt`.

**Cost.** For such a query, if there are twins, `sources()` sorts the traced table by all its columns, once for each time that it reads it.
