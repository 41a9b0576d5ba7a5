# An analyst's temporary table fills the disks, whatever their quotas

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** The administrator's load got `53100`.

**Cause.** Temporary tables had no bound.

**Fix.** Each file is charged to its user, over all their sessions on the node, before it is staged. The bound is the
quota `capture_budget`, and for an analyst also half of the room that there would be without them.

**Test.** `the_temporary_tables_of_all_of_a_users_sessions_count_against_her_quota` in `whatif/tests/it/access.rs`.

**Cost.** Past 16 MiB, each file of an analyst's asks the nodes for their room.
