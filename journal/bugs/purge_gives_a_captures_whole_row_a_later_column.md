# `PURGE` changes what a capture of whole rows shows: it gains the columns that its table has got since, and a grantee reads them

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A capture has `to_jsonb(c)`, and is granted without its table. The table gains `iban`. After an unrelated purge the grantee sees every iban.
The same capture over `(SELECT * FROM customers) c` keeps its columns. If the new column has a former name, the JSON gets a key such as "fee #ffc1fefd53e547de".

**Cause.** `narrowed` in crates/capture/src/build/own_tables.rs keeps later columns from a table only if `Mention::columns_taken` is above 0.
crates/language/src/mention.rs sets that for `*` and NATURAL, and not for a table's name as a whole row, nor for `c.*` as an argument.

**Fix.** None yet.

**Test.** `bugs/open/wrong/purge_gives_a_captures_whole_row_a_later_column.py`, which is expected to fail.
