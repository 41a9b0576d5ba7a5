# psql's `\password` always failed

State: mended
Class: refused
Found by: a tester of the clients

**How it showed.** It said `unrecognized configuration parameter "password_encryption"`, and the old password stayed.

**Cause.** libpq asks for that setting before it makes a verifier.

**Fix.** It is there, and always `scram-sha-256`.

**Test.** `test_a_password_is_changed_as_psql_does_it` in `with_psycopg.py`.

**Cost.** None.
