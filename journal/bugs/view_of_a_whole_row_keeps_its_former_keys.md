# A view that makes JSON of a table's whole row keeps the columns and names of the day when it was made

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** PostgreSQL gives those of today. After `RENAME fee TO price` and `ADD note`, the view's `card->>'price'` is NULL, and the note is missing.

**Cause.** a view's table is written out as a subquery of the columns that it had (crates/tables/src/views.rs and write_out.rs). That is right for a `*`, which
PostgreSQL expands once, but a whole row is expanded at each reading.

**Fix.** None yet.

**Test.** `bugs/open/wrong/view_of_a_whole_row_keeps_its_former_keys.py`, which is expected to fail.
