# Over TLS, every cancel by libpq 17 or later ends in an error for the client, though the statement is stopped

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** Psycopg's `cancel_safe()`, which it also calls on Ctrl-C, gives "cancellation failed: … SSL error: unexpected eof while reading". A cluster's
nodes offer TLS, and libpq takes it by default. PostgreSQL ends the TLS session before it closes the socket.

**Cause.** crates/server/src/wire/startup.rs, `negotiate`: after a cancel request the stream is dropped without a shutdown, so no close_notify is sent.

**Fix.** None yet.

**Test.** `bugs/long/faults/cancel_over_tls_is_reported_as_failed.py`, which is expected to fail.
