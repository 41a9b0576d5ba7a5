# A `REVOKE` stops neither an open cursor nor an uncommitted write, if the table is dropped afterwards

State: open
Class: security
Found by: a tester (a model) of commits and rights

**How it showed.** Her right was revoked, and the table was reloaded by `DROP` and `CREATE`. She then fetched the rest of her cursor, and committed her copy.

**Cause.** Rights are judged when she next asks. The entry is gone by then, so `check_now` in `statement/src/clearance.rs` goes by the grants that the statement saw.

**Fix.** None yet. Three were weighed, and none built. To refuse whatever was dropped would fail every analyst's running query at each reload. The last manifest has the last grants, but is
released within a heartbeat. To watch the grants in the background misses a drop that follows at once. A sound fix has the drop leave its entry's last grants in the catalog, for as long as an earlier manifest of it is read.

**Way round.** End her sessions with `pg_terminate_backend`.

**Test.** `bugs/open/security/drop_undoes_a_revoke_for_cursors_and_commits.py`.

**Cost.** None.
