# A crash leaves the `REVOKE` of a role from several members half done

State: open
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** The node was killed during a `REVOKE` from 150 members. After its restart nothing was pending, the first had lost the role, and most still had it.

**Cause.** `memberships::change` in `server/src/memberships.rs` commits once for each member.

**Fix.** None yet. One statement makes one commit.

**Way round.** Send the statement again after a lost connection.

**Test.** `bugs/open/wrong/crash_leaves_a_revoke_half_done.py`.

**Cost.** None.
