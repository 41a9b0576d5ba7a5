# A transaction cannot commit after a `REVOKE` on a table to which it writes nothing any more

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** An analyst inserts into `drafts`, undoes that by `ROLLBACK TO`, and inserts into `notes`. `drafts` is revoked. Her `COMMIT` gets 42501 for
`drafts`, and the note is not stored. She has read nothing of `drafts`.

**Cause.** `ROLLBACK TO` restores the transaction's changes, but not the rights that they need (tables/src/needs.rs).

**Fix.** None yet.

**Test.** `bugs/open/refused/revocation_fails_a_commit_for_a_write_that_was_rolled_back.py`, which is expected to fail.
