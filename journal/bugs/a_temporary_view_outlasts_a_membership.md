# A temporary view keeps the rights of a group that its user has left

State: mended
Class: security

Found by: a second reader of the grants

**How it showed.** After `SET ROLE analysts`, a user made a temporary view of the group's table. Once her membership was revoked she went on reading it, new rows too.

**Cause.** The view read with the rights of its owner, the group, and what is temporary is its session's under any role. No administrator could see it or drop it.

**Fix.** A temporary view lends nothing (`lent_by` in `session/src/access/needs.rs`).

**Test.** `a_temporary_view_keeps_no_right_of_a_former_group` in `whatif/tests/it/rights.rs`.

**Cost.** None.
