# Of two overlapping `PURGE`s of different tables that one capture reads, one gets `WI004`, on a healthy node

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** `PURGE TABLE calls` and `PURGE TABLE customers` are sent at once. One says 'capture "c" may still hold deleted rows: "customers" was purged
while it was captured (40001)', and tells the user to mend or drop what is `unpurged`. Nothing is. The same two, one after the other, succeed.

**Cause.** `refresh` in session/src/purge/mod.rs gives up at its first conflict, unless the rival has already committed its refresh. It is never tried again.

**Fix.** None yet.

**Test.** `bugs/long/refused/two_purges_of_one_captures_tables_fail_each_other.py`, which is expected to fail.
