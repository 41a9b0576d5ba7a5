# With one of five nodes down, a sweep that takes under a second goes over a minute without a reply

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** Earlier sweeps have had a level cached that lies beside its shards. The dead node's pieces are gone, so the sweep's one plan fails with a
lost level, and all its 100,000 points are then asked one by one. The same sweep, with the same node down, takes under a second from the committed level. All
settings are the defaults.

**Cause.** `Subject::plan` in capture/src/explore/together.rs takes `levels::for_scenario(…, true)`, whose caller is to call `forget_sharded` and ask again
without such levels. It does neither: `unless_final` takes `Cause::LostLevel` to `Fallback::PointByPoint` (fallback/src/lib.rs).

**Fix.** None yet.

**Test.** `bugs/long/faults/sweep_goes_point_by_point_after_a_nodes_loss.py`, which is expected to fail.
