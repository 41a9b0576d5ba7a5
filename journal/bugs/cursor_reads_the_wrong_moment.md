# A cursor sees writes that came after it was opened, and gives rows that were rolled back

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** A portal that was bound before a `DELETE` gave no rows.

**Cause.** It ran at its first `Execute`, and ended only when the session was idle.

**Fix.** `Bind` freezes the transaction's snapshot, changes and settings for a query, unless its `Execute` is right
behind it. A portal ends with its savepoint or block, and gives `25P02` in a failed one.

**Test.** `a_portal_reads_the_moment_of_its_bind_and_ends_with_its_savepoint` in `whatif/tests/it/protocol.rs`, against
PostgreSQL.

**Cost.** None.
