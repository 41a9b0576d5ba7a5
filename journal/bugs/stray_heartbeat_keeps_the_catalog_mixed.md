# One stray heartbeat of an earlier version excused damage for good

State: mended
Class: lost
Found by: a reader of the code

**How it showed.** From reading, and then in the simulation. A node of version 0.2 that dies before it is let in, or sends a last heartbeat
after it is struck off, leaves one that is no member's. It passed for a sign that this version still runs, so that cluster never had the fix of
[damage_to_two_stamps_passes_for_version_0_2](damage_to_two_stamps_passes_for_version_0_2.md).

**Cause.** A heartbeat was removed only with its member.

**Fix.** The controller removes such a one when it has been silent for ten minutes, and stamps `state/mixed` as for any other
(`control/controller.rs`).

**Test.** `the_heartbeat_of_a_node_of_version_0_2_that_has_left_gives_way_to_the_sign_and_that_goes_too` in `simulation::catalogs`.

**Cost.** None.
