# One user's connections can take all the memory that sessions may keep

State: mended
Class: crash
Found by: not recorded

**How it showed.** While an analyst's six connections held temporary tables, an administrator's of 100 kB got `53400`.

**Cause.** `scheduler/src/kept.rs` bounded each session and all together, but not those of one user.

**Fix.** Beyond one session's share, a user's sessions must leave as much as they take.

**Test.** `governing::one_users_sessions_leave_room_for_what_another_keeps`.

**Cost.** One user's sessions keep at most a sixteenth of a node's memory, where it was an eighth.
