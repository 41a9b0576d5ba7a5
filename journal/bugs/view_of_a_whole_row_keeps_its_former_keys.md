# A view that makes JSON of a table's whole row keeps the columns and names of the day when it was made

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL gives those of today. After `RENAME fee TO price` and `ADD note`, the view's `card->>'price'` is NULL, and the note is missing.

**Cause.** a view's table is written out as a subquery of the columns that it had (crates/tables/src/views.rs and write_out.rs). That is right for a `*`, which
PostgreSQL expands once, but a whole row is expanded at each reading.

**Fix.** It is [the same bug](views_whole_row_misses_later_columns.md).

**Test.** `whole_rows::a_views_whole_row_is_that_of_today_and_its_capture_keeps_that_of_then` and
`relaxed_sql::a_views_row_of_an_altered_table_is_that_of_today`, both beside PostgreSQL.

**Cost.** As there.
