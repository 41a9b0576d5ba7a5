# An explanation did not hold in PostgreSQL where ordered rows were joined before relaxed SQL numbered them

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A window read `(sorted JOIN shops ON …) j`, where `j` has two columns of one name or a list of columns. We explained a row that PostgreSQL numbers otherwise. It showed too
where a window reads a subquery that joins a `UNION ALL`.

**Cause.** Relaxed SQL numbered the rows of the whole join, which PostgreSQL's join may have reordered. A number inside `j` would have shifted the columns that its alias names by place.

**Fix.** Rows are always numbered before they are joined. A join `USING` the number moves it to the front of `j`, where the alias can name it (`language/src/relaxable/numbering.rs`).
A subquery that joins listed rows is sorted by their number, if a query further out inherits an order.

**Test.** `an_order_is_named_inside_the_join_that_would_lose_it` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** Such relaxed SQL is longer. That for an alias has a further join, so it is run on the pinned versions before it is returned.
