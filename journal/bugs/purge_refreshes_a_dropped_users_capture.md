# `PURGE` fills a dropped user's capture with today's rows, for whomever she had granted it to

State: open
Class: security
Found by: a tester (a model) of access

**How it showed.** She granted her capture to another, lost her right to the table, and was dropped. The next `PURGE` refreshed it, and he read rows that were loaded after all that.

**Cause.** `Call::check_owner_reads` in `statement/src/rights.rs` lets a dropped owner pass, but the refresh keeps the grants.

**Fix.** None yet. A purge must still erase from such a capture, so it should clear the grants.

**Way round.** Drop a user's captures with her.

**Test.** `bugs/open/security/purge_refreshes_a_dropped_users_capture.py`.

**Cost.** None.
