# A batch that fails halfway leaves its first half committed

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** psycopg's `executemany` raised an error, and two of its four rows were in the table.

**Cause.** `Execute` opened no implicit block.

**Fix.** It opens one, which `Sync` or a simple query ends. If the `Sync` has arrived already, the statement is a
transaction by itself as before.

**Test.** `all_that_comes_before_one_sync_is_one_transaction` in `whatif/tests/it/protocol.rs`, against PostgreSQL.

**Cost.** A batch can get `40001` where its statements were tried again one by one. So can one statement whose `Sync`
comes late.
