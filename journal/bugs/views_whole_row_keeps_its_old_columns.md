# A view's to_jsonb(p) lacks a column that is added later, and has a renamed one under its old key

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** In PostgreSQL a whole row is the table's row of today. {"id": 1, "fee": 10} for {"id": 1, "price": 10, "tax": 2}. Control: the view before
the table is altered.

**Cause.** tables/src/write_out.rs writes a view's table out with the columns that it had, which is right for a * and not for a whole row.

**Fix.** It is [the same bug](views_whole_row_misses_later_columns.md).

**Test.** `whole_rows::a_views_whole_row_is_that_of_today_and_its_capture_keeps_that_of_then` and
`relaxed_sql::a_views_row_of_an_altered_table_is_that_of_today`, both beside PostgreSQL.

**Cost.** As there.
