# A scenario that waits for its level waits over 4 s for a silent node

State: mended
Class: slow
Found by: a second reading of 790c9f31

**How it showed.** On five nodes, under `level_cache = wait`, a scenario of 0.03 s took 4.6 s when a node had just been paused. Its level stayed beside the shards.
With the default setting the longest was 0.5 s.

**Cause.** [Pieces are not hedged](../level-cache.md#pieces-are-not-hedged). That was done by `LatencyClass::Batch`, which also gives a silent node a capture's patience.
Baselines are merged, so they never take this path.

**Fix.** `LatencyClass::Unhedged` gives up a silent holder as soon as a scan does, and still waits for one that only lags. The longest of three waits was then 0.49 s.

**Test.** `bugs/timed/awaited_level_waits_for_a_silent_node.py`. `make test` leaves it out.
