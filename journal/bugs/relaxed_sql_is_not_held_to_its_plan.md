# Relaxed SQL was checked to bind, but not to be the query that was searched

State: mended
Class: wrong
Found by: a reader of the code

**How it showed.** From reading. SQL that kept a relaxed conjunct, or read another table's column of the same name, passed the check.

**Cause.** Only the result's columns were compared.

**Fix.** The outlines of the two plans are compared (`whynot/src/outline.rs`): comparisons and computations with their constants and
stored columns, outer joins, limits and outputs. If they differ, the SQL is run on the pinned tables, and the explanation is refused unless that
gives a row that was asked for. An outline does not tell two scans of one table apart, nor see `AND`, `OR`, `NOT`, `IS NULL` or an order.
If the outlines differ and the tables are gone, the explanation is given.

**Test.** `only_the_places_of_conjuncts_and_the_order_of_ties_may_differ` in `crates/whynot/src/outline.rs`. The refusal has
`sql_that_binds_to_another_plan_and_lacks_the_row_is_refused` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** An explanation whose outline differs needlessly costs a run of its query.
