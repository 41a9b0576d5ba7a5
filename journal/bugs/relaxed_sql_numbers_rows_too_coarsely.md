# An explanation may not hold in PostgreSQL where tied rows of a sorted subquery are joined to several partners

State: open
Class: wrong

**How it showed.** `row_number() OVER ()` read a subquery that is sorted by a column which it does not give, has two equal rows, and is joined to two
shops. We number the pairs shop by shop, and relaxed SQL numbers them row by row.

**Cause.** Relaxed SQL names the subquery's hidden keys by numbering its rows (`language/src/relaxable/numbering.rs`), which also parts those that the keys leave tied.
From reading, an order is also left open in three other places. Two windows may take alike rows in different orders where `FROM` cannot be numbered
(`numbering_rows_spoils_relaxed_sql`). A subquery that joins ordered rows sorts a row's partners by all its columns, and we by those that the outer window reads.
And a window whose frame goes by peers, as `last_value`'s does, is sorted by a second window, which PostgreSQL may not compute just before it if a third has the same leading keys.

**Fix.** None yet. Numbering inside the join was tried, and mends only `relaxed_sql_numbers_a_whole_join`. No rank can be had from outside the subquery, since neighbouring rows
that look alike may or may not differ in a hidden key. Two ways are left, and neither has been tried. Relaxed SQL could make the subquery give its keys, also through `WITH`, `DISTINCT` and set operations.
Or our own plan could number the ordered side before the join (`expose_order` in `language/src/build/inherit.rs`), which sorts it on one node and puts the stored captures of such queries in doubt.

**Test.** `bugs/open/wrong/relaxed_sql_numbers_rows_too_coarsely.py`.

**Cost.** None.
