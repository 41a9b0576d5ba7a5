# A demoted administrator's open cursor goes on giving rows

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** After any other statement in its session, the cursor gave all its rows.

**Cause.** An administrator's statement had no guard, and the server stopped only a session's latest statement.

**Fix.** Every check records its right in the statement's one clearance ([one-clearance.md](../one-clearance.md)). That starts with being an administrator, and with the right to a role that `SET ROLE` has taken.

**Test.** `a_cursor_and_a_commit_rest_on_every_right_by_which_rows_were_read` in `whatif/tests/it/revocations.rs`.

**Cost.** A query of any administrator but `whatif` looks its user up twice a second, and so needs the catalog as an analyst's does.
