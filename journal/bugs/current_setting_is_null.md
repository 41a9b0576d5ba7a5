# `current_setting` was null for a setting of the client's own

State: mended
Class: wrong
Found by: a tester of the clients

**How it showed.** After `SET app.factor = '0.9'`, `coalesce(current_setting('app.factor', true)::numeric, 1)` was 1. A name
that is no setting gave null, where PostgreSQL gives `42704`.

**Cause.** The function was given only the settings that `SHOW ALL` lists, and took a miss for null.

**Fix.** It is given the client's own too, and heeds its second argument. As in PostgreSQL, such a setting is empty once it
has lost its value, for `SHOW` as well. A session remembers 256 such names.

**Test.** `test_current_setting_knows_the_clients_own` in `with_psycopg.py`.

**Cost.** A setting that only PostgreSQL has gets `42704`, as it does from `SHOW`, and no longer null.
