# A prepared statement gets a protocol violation after its table has gained or lost a column

State: open
Class: refused

**How it showed.** `bugs/history.py`, seed 8001 on five nodes, at 9ab4a00: `08P01`, "bind message has 3 formats for 2 values".
PostgreSQL gives `0A000`, on which drivers prepare again. It takes a client that names a format for each column, as JDBC does.

**Cause.** `server/src/wire/extended.rs` counts the formats against the new columns before it checks that those are the ones that were described.

**Fix.** None has been tried.

**Test.** `bugs/open/refused/prepared_statement_breaks_the_protocol_after_ddl.py`.

**Cost.** None.
