# A prepared statement gets a protocol violation after its table has gained or lost a column

State: mended
Class: refused
Found by: the promise check

**How it showed.** `bugs/history.py`, seed 8001 on five nodes, at 9ab4a00: `08P01`, "bind message has 3 formats for 2
values". PostgreSQL gives `0A000`, on which drivers prepare again. It takes a client that names a format for each
column, as JDBC does.

**Cause.** `server/src/wire/extended.rs` counted the formats against the new columns before it checked that those were
the ones that were described.

**Fix.** The columns are checked first, before any description of them is sent.

**Test.** `protocol::a_prepared_statement_fails_once_its_columns_have_other_names`.

**Cost.** None.
