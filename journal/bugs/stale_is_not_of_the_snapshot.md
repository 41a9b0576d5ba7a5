# `whatif.captures` called a capture fresh that the same transaction read stale

State: mended
Class: wrong
Found by: the check of the promises

**How it showed.** A transaction had taken its snapshot, and another session refreshed a capture. `stale` was then false, with the new `captured_at`, while the capture gave its old rows.

**Cause.** The committed captures were listed as of now, like the running ones.

**Fix.** They are listed from the transaction's snapshot (`session/src/views.rs`). The running ones are read before that is taken, so a statement that begins with this view misses none that commits meanwhile.

**Test.** `a_capture_is_stale_as_the_transaction_sees_it` in `crates/session/tests/it/transactions.rs`.

**Cost.** A transaction that is open lists a capture that commits later as `running`. At first it did not list it at all, so one that it had seen running vanished.
