# A statement on users does not commit what came before it in its message

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** After `INSERT …; ALTER USER me ANALYST` there was no error, and no row.

**Cause.** The server runs such statements itself, and did not end the implicit block.

**Fix.** It does so first, as the session does for captures.

**Test.** `a_statement_on_users_first_commits_what_came_before_it` in `whatif/tests/it/access.rs`.

**Cost.** None.
