# A demoted administrator's open cursor goes on giving rows that she may no longer read

State: open
Class: security
Found by: a tester (a model) of access

**How it showed.** She declares a cursor, and sends one more statement. Two seconds after her demotion a `FETCH` gave all 400,000 rows. `WITH HOLD`, that lasts as long as her connection.

**Cause.** An administrator's statement has no `Guard`, and `Backend::enforce_rights` stops only a session's latest statement.

**Fix.** None yet. Record every statement's needs, her standing among them, and guard them all.

**Way round.** End her sessions with `pg_terminate_backend`.

**Test.** `bugs/open/security/demoted_administrators_cursor_goes_on.py`.

**Cost.** None.
