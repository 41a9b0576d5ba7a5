# A `SELECT` with neither columns nor `FROM` was a syntax error

State: mended
Class: refused
Found by: not recorded

**How it showed.** `SELECT EXISTS (SELECT)` gets `42601`, as it did in 0.2.2, and PostgreSQL answers it. So it is with `(SELECT)` in `FROM`, and with `SELECT WHERE true`. `SELECT FROM t` is answered.

**Cause.** The parser takes an empty select list only before `FROM`.

**Fix.** Such a `SELECT` is given a `FROM` of one row before it is parsed (`parse/tokens.rs`). [In a few places](more_small_differences_from_postgresql.md) it still needs parentheses.

**Test.** `golden/select_without_columns_or_tables.slt`.

**Cost.** None.
