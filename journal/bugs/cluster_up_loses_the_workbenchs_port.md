# `cluster up` could fail, since the workbench's port had been taken

State: mended
Class: faults
Found by: a run of the tests

**How it showed.** `every_node_is_wiped_in_turn_two_at_a_time` failed once at its start, with "Address already in use".

**Cause.** The command let go of the free port that it had chosen. The node listens only once it has joined, and meanwhile any connection could be given that port.

**Fix.** On Linux the command keeps the port bound, without listening.

**Test.** `a_free_address_is_kept_for_its_node` in `whatif/src/demo/mod.rs`.

**Cost.** None.
