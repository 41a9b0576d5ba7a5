# A client that rested after a pipeline held up a stop

State: mended
Class: faults
Found by: a tester (a model) of records under faults

**How it showed.** After psycopg's `executemany`, the node waited out `--drain-s`, and `idle_in_transaction_session_timeout` never came.

**Cause.** psycopg sends a `Flush` after its `Sync`, which counted as the start of an exchange.

**Fix.** A `Flush` leaves an idle client idle.

**Test.** `protocol::a_client_is_idle_though_a_flush_follows_its_sync`.

**Cost.** None.
