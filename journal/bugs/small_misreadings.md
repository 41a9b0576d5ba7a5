# Some rare spellings were misread or refused

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `INTERVAL $$3$$ days` was three days. `s.isnull` and `FROM ONLY view` were refused, and so was `INSERT INTO t (VALUES …)` without a list of columns, which with one cast its values to a common type. `ESCAPE '!' || ''` gave text. `nullif` of a `varchar` kept its length in `CREATE TABLE AS`. A `real DEFAULT 0.1` stayed rounded as a double.

**Cause.** Each is a kin that an earlier fix had missed.

**Fix.** They are read as in PostgreSQL, but an expression after `ESCAPE` is `0A000`.

**Test.** `dialect/scalars.sql`, and `golden/what_a_write_stores.slt`.

**Cost.** None.
