# A prepared write with RETURNING is committed, and then reported failed. asyncpg and JDBC send it again unasked, so it is applied twice

State: mended
Class: lost
Found by: a tester of 0.6 (a model)

**How it showed.** A column is added while a program has `UPDATE … RETURNING *` prepared, as drivers do by themselves, and as JDBC's generated keys are asked
for. Its next run gets 0A000, "cached plan must not change result type", as in PostgreSQL. But here the update stays: after the driver's retry, a fee of 10 has
cost 20. A `DELETE … RETURNING *` loses its rows: they are gone, and the client has only the error.

**Cause.** A lone statement committed inside the session, and the protocol then checked its columns, converted its values and counted its bytes. Each of those could fail.

**Fix.** [The whole reply is made before the commit](../replies-before-commits.md). That also covers a wrong count of formats, a bad `Close` before `Sync`, the limit of an answer over HTTP, a right that was checked again after a slow commit, and the columns of `BACKUP`.

**Test.** `whatif/tests/it/replies.rs`, which draws a write for each fault and each way of sending it.

**Cost.** A lone write holds its rows both as values and as bytes while it commits.
