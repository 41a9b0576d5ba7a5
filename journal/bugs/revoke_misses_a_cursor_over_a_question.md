# No `REVOKE` stops a cursor whose rows come from a question in `FROM`

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** The cursor gave all its rows, two seconds after its user had lost her only grant.

**Cause.** The inner statement had a clearance of its own, which ended once its rows were held.

**Fix.** Every check records its right in the statement's one clearance ([one-clearance.md](../one-clearance.md)). Questions share that of the statement around them.

**Test.** `a_cursor_and_a_commit_rest_on_every_right_by_which_rows_were_read` in `whatif/tests/it/revocations.rs`.

**Cost.** None.
