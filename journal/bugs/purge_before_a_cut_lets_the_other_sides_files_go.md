# After a `PURGE`, no files were kept for a silent voter

State: mended
Class: lost
Found by: a tester (a model) of the fixes

**How it showed.** An unrelated table was purged just before a cut. `--give-up` then [left a table unreadable](giving_a_side_up_loses_files_that_it_had_replaced.md).

**Cause.** Any purge that the voter's last heartbeat had not seen ended the keeping for good.

**Fix.** A purge lets go only of what has been superseded by its end.

**Test.** `what_had_a_name_when_a_voter_fell_silent…` in `cluster/src/simulation/keeping.rs`, which now begins with a purge.

**Cost.** None.
