# A `REVOKE` stops neither an open cursor nor an uncommitted write, if the table is dropped afterwards

State: mended
Class: security
Found by: a tester (a model) of commits and rights

**How it showed.** Her right was revoked, and the table was reloaded by `DROP` and `CREATE`. She then fetched the rest of her cursor, and committed her copy.

**Cause.** Rights are judged when she next asks. The entry is gone by then, so `check_now` in `statement/src/clearance.rs` goes by the grants that the statement saw.

**Fix.** A drop leaves the entry's last owner and grants with the nodes, and work that outlasts it is judged by those ([the design](../last-rights.md)). That also keeps an old snapshot from a table that was given away and dropped. A new statement in a block now needs the schema that its table has moved to.

**Test.** `work_on_a_dropped_table_is_judged_by_its_last_grants` and `an_old_snapshot_shows_no_table_that_was_moved_out_of_reach_or_given_away_and_dropped` in `whatif/tests/it/revocations.rs`.

**Cost.** Work on a dropped table gets `42501` if its node had no lease at the drop, or has heard of 4 MiB of drops since.
