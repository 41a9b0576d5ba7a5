# A prepared write with RETURNING is committed, and then reported failed. asyncpg and JDBC send it again unasked, so it is applied twice

State: open
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** A column is added while a program has `UPDATE … RETURNING *` prepared, as drivers do by themselves, and as JDBC's generated keys are asked
for. Its next run gets 0A000, "cached plan must not change result type", as in PostgreSQL. But here the update stays: after the driver's retry, a fee of 10 has
cost 20. A `DELETE … RETURNING *` loses its rows: they are gone, and the client has only the error.

**Cause.** crates/server/src/wire/connection.rs, `start_in_session`, calls `check_columns` after `execute`, in which a lone statement has committed.

**Fix.** None yet.

**Test.** `bugs/open/lost/write_with_returning_is_committed_and_called_failed.py`, which is expected to fail.
