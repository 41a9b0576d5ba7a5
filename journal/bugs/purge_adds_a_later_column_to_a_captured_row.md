# PURGE puts a column that was added later into a capture's to_jsonb(a)

State: mended
Class: security
Found by: a tester of 0.6 (a model)

**How it showed.** A capture of `to_jsonb(a)` was granted without its table. The table gained `iban`, and after the erasure of another customer the grantee saw every iban. A schedule did the same.

**Cause.** narrowed in capture/src/build/own_tables.rs narrows a table to its pinned columns only for a * (Mention::columns_taken). A whole row does not count.

**Fix.** `PURGE` and schedules ask the binder what the query takes from each table ([the report](../seals.md#the-report)), and no longer look for a `*` among its words. That also covers `c.*` as an argument, a row inside `ROW`, a view or a function, and a list of aliases after a join in parentheses. A column that an earlier purge has brought in stays until the capture is made again.

**Test.** `a_purge_keeps_a_captures_rows_unless_a_column_that_it_needs_is_gone` and `a_schedule_gives_a_capture_no_later_column` in `whatif/tests/it/definitions.rs`.

**Cost.** One more binding of the query, if one of its tables has other columns than were pinned.
