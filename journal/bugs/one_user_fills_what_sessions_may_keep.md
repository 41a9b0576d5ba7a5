# One user's connections can take all the memory that sessions may keep

State: open
Class: crash

**How it showed.** While an analyst's six connections held temporary tables, an administrator's of 100 kB got `53400`.

**Cause.** `scheduler/src/kept.rs` bounds each session and all together (`session_state_passes_memory_limit`), but not those
of one user.

**Fix.** None yet. It needs a share for each user.

**Test.** `bugs/open/crash/one_user_fills_what_sessions_may_keep.py`.

**Cost.** None.
