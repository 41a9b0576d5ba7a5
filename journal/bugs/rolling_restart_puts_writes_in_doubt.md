# A clean restart of one of three nodes gave writes `40003` at once

State: mended
Class: faults

Found by: a tester of the operator's commands

**How it showed.** Two of three nodes were stopped and started in turn. 80 of 194 inserts got `40003` after about 0.1 s, and all were committed.

**Cause.** A node that has come back takes copies before the writer's map has it as up, and until then they do not count. The acknowledgement
spent its five looks at the copies without a pause, whatever `unreachable_timeout` was.

**Fix.** After those five it pauses, takes a fresh map and looks again, until `unreachable_timeout` has passed (`Replicator::secure_at_once`).

**Test.** `an_acknowledgement_waits_for_a_node_that_takes_copies_before_the_map_has_it_as_up` in `cluster/src/simulation/keeping.rs`.

**Cost.** A write whose copies never come to count gets its `40003` later, and its node sends up to ten heartbeats a second meanwhile.
