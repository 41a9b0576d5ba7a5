# No `REVOKE` stops a cursor whose rows come from a question in `FROM`

State: open
Class: security
Found by: a tester (a model) of access

**How it showed.** Two seconds after its user lost her only grant, a cursor on `SELECT * FROM (WHAT IF …) q` gave all its rows.

**Cause.** The inner statement's `Guard` ends when `run_inner` in `session/src/dispatch.rs` has the rows. The outer statement is not told of its needs.

**Fix.** None yet. Keep one record of needs for a statement and all its questions.

**Way round.** End her sessions with `pg_terminate_backend`.

**Test.** `bugs/open/security/revoke_misses_a_cursor_over_a_question.py`.

**Cost.** None.
