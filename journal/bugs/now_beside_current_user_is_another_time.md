# In a query that also has `current_user` or reads `pg_catalog`, `now()` is the statement's time, and not the transaction's

State: open
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** In one transaction, `SELECT now()` and `SELECT now(), current_user` gave two times.

**Cause.** `pg_catalog/src/given/mod.rs` takes `began_at` from the clock.

**Fix.** None yet. Give it the transaction's start.

**Way round.** Ask for `now()` in a query of its own.

**Test.** `bugs/open/wrong/now_beside_current_user_is_another_time.py`.

**Cost.** None.
