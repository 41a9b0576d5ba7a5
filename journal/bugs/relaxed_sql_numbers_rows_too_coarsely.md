# An explanation did not hold in PostgreSQL where tied rows of a sorted subquery were joined to several partners

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `row_number() OVER ()` read a subquery that is sorted by a column which it does not give, has two equal rows, and is joined to two
shops. We numbered the pairs shop by shop, and relaxed SQL numbers them row by row.

**Cause.** Relaxed SQL names the subquery's hidden keys by numbering its rows (`language/src/relaxable/numbering.rs`), which also parts those that the keys leave tied.
The two also differ under an `OFFSET`, and where a subquery that joins ordered rows sorts a row's partners by all its columns, and we by those that the outer window reads.

**Fix.** For a window or an ordered aggregate, our plan now numbers such equal rows before the join (`order_of_repeated` in `language/src/build/inherit.rs`), as a nested loop would take them.
And relaxed SQL that numbers a joined item is run on the pinned tables before it is returned (`capture/src/why_not/written.rs`). If it lacks the row that was found, another of its rows that
was asked for is reported, and if it has none the explanation is refused.

Two doubts are from reading, and no case has shown them. Two windows may take alike rows in different orders where `FROM` cannot be numbered (`numbering_rows_spoils_relaxed_sql`).
And a window whose frame goes by peers is sorted by a second window, which PostgreSQL may not compute just before it if a third has the same leading keys.

**Test.** `equal_rows_take_their_partners_one_after_another`, `the_row_is_that_of_the_sql_where_it_orders_a_join_otherwise` and
`sql_that_binds_to_another_plan_and_lacks_the_row_is_refused` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** Such a query has one more window, which is partitioned and so is spread over the nodes. Its equal rows are numbered otherwise than before, and than in a capture made before.
Each such explanation costs a run of its query. Once the tables are gone that run cannot be made, so the two other differences then go unchecked.
