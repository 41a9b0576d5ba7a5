# `REVOKE SELECT` on a table stops neither a cursor nor an uncommitted write that reads its rows through `sources()`

State: open
Class: security
Found by: a tester (a model) of access

**How it showed.** Two seconds after the `REVOKE`, a cursor on `sources()` gave all 400,000 rows, and a transaction that had copied some committed.

**Cause.** `Call::pinned` and `Call::check_shows_rows` in `statement/src/rights.rs` check once, and record no `Need`. Reruns, `trace()`, `SHOW POLYNOMIAL` and `CLONE` use them too.

**Fix.** None yet. Record each need where it is checked, for the guard and the commit.

**Way round.** End her sessions with `pg_terminate_backend`.

**Test.** `bugs/open/security/revoke_misses_cursors_and_commits_on_sources.py`.

**Cost.** None.
