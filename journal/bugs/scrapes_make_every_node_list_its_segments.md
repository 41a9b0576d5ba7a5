# Each scrape of `/metrics` made every node list its segments

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** Watching all of n nodes cost n² audits.

**Cause.** The metrics asked for health afresh, as `whatif.health` does.

**Fix.** They ask the controller's node, which gives all the same answer for 5 s, or until the map changes.

**Test.** `all_nodes_share_one_recent_look_at_the_cluster` in `cluster/src/simulation/keeping.rs`.

**Cost.** Three metrics may be 5 s old. One new request, without which a node asks as before.
