# `CREATE TABLE (LIKE …)` was not refused by name

State: mended
Class: refused
Found by: not recorded

**How it showed.** `CREATE TABLE b (LIKE a)` got `42704`, that there is no type `a`.

**Cause.** `LIKE` was read as the name of a column.

**Fix.** It copies a table's columns, as in PostgreSQL (`language/src/parse/table.rs`).

**Test.** `crates/whatif/tests/golden/create_table_like.slt`.

**Cost.** A new table's column that is called `like` has to be quoted, as in PostgreSQL.
