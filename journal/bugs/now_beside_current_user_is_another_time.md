# In a query that also has `current_user` or reads `pg_catalog`, `now()` is the statement's time, and not the transaction's

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** In one transaction, `SELECT now()` and `SELECT now(), current_user` gave two times.

**Cause.** `pg_catalog/src/given/mod.rs` takes `began_at` from the clock.

**Fix.** It is given the transaction's start. Only `clock_timestamp()` reads the clock.

**Test.** `pg_catalog::the_catalog_answers_as_postgresql_does`.

**Cost.** None.
