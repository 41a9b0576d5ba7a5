# `PURGE` changes what a capture of whole rows shows: it gains the columns that its table has got since, and a grantee reads them

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A capture has `to_jsonb(c)`, and is granted without its table. The table gains `iban`. After an unrelated purge the grantee sees every iban.
The same capture over `(SELECT * FROM customers) c` keeps its columns. If the new column has a former name, the JSON gets a key such as "fee #ffc1fefd53e547de".

**Cause.** `narrowed` in crates/capture/src/build/own_tables.rs keeps later columns from a table only if `Mention::columns_taken` is above 0.
crates/language/src/mention.rs sets that for `*` and NATURAL, and not for a table's name as a whole row, nor for `c.*` as an argument.

**Fix.** `PURGE` and schedules ask the binder what the query takes from each table ([the report](../seals.md#the-report)), and no longer look for a `*` among its words. That also covers `c.*` as an argument, a row inside `ROW`, a view or a function, and a list of aliases after a join in parentheses. A column that an earlier purge has brought in stays until the capture is made again.

**Test.** `a_purge_keeps_a_captures_rows_unless_a_column_that_it_needs_is_gone` and `a_schedule_gives_a_capture_no_later_column` in `whatif/tests/it/definitions.rs`.

**Cost.** One more binding of the query, if one of its tables has other columns than were pinned.
