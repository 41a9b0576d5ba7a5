# `REVOKE` stops neither a cursor nor an open write that reads a table through `sources()`

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** Both went on, where the same with the table's name got `42501`.

**Cause.** `Call::check_shows_rows` checked the right once, and recorded nothing.

**Fix.** Every check records its right in the statement's one clearance ([one-clearance.md](../one-clearance.md)). Only notices still check without recording.

**Test.** `a_cursor_and_a_commit_rest_on_every_right_by_which_rows_were_read` in `whatif/tests/it/revocations.rs`.

**Cost.** A member of `pg_read_all_data` has the table looked up, as other analysts have.
