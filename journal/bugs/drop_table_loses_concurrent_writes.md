# A transaction that rebuilds a table throws away writes that were acknowledged meanwhile

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** A copy, `DROP` and `RENAME` in one transaction committed over an `INSERT` and an `UPDATE` of another
session.

**Cause.** The commit compared versions for `ALTER TABLE`, and not for a table that loses its name.

**Fix.** To drop or rename a table gets `40001` if its version has moved since the snapshot. A statement by itself is
exempt: it could as well have come a moment later.

**Test.** `the_second_of_two_conflicting_commits_changes_nothing` in `session/tests/it/transactions.rs`.

**Cost.** A block that drops or renames a table cannot commit while others keep writing to it.
