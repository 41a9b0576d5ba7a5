# A view of `to_jsonb(t)` lacks a column that is added to t, and keeps a renamed column's old key

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Writer::as_bound` (crates/tables/src/write_out.rs) puts a subquery with the columns of then in the table's place, and a whole row is taken from
that.

**Fix.** The subquery that brings a view's former columns back has a special alias, for which the binder keeps the whole row of today beside them
(`language/src/bind/row_of_today.rs`). So it is for a function's standard body, and for a view that has gained columns. `relaxed_sql` writes that row as a
further column. See [the decision](../whole-rows-after-an-alter.md).

**Test.** `whole_rows::a_views_whole_row_is_that_of_today_and_its_capture_keeps_that_of_then` and
`relaxed_sql::a_views_row_of_an_altered_table_is_that_of_today`, both beside PostgreSQL.

**Cost.** As in PostgreSQL, whoever may read such a view sees a column that is added to its table. A capture over the view gets it only by `REFRESH CAPTURE`.
