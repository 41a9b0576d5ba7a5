# A scenario waits over 4 s for a silent node, behind the making of its baseline

State: mended
Class: faults
Found by: the promise check

**How it showed.** With seed 40,005 a scenario under `level_cache = wait` took 4.6 s while one node was suspended. The code showed that default settings
could do the same, and a script then did: 4.6 s just after a commit, where the program before the caches took 0.14 s.

**Cause.** Only one caller makes a cached value, and the others wait for it. Work in the background gives a silent node 3 s and more, since nobody was thought to wait for it.

**Fix.** Whatever fills the cache tries another copy as soon as a scenario would (`Dataflow::fills_cache`). By itself that gave 0.3 to 0.7 s, at a load of 650.
A baseline also has a scenario's priority, or it would wait behind captures. A level keeps the lowest.

**Test.** `bugs/timed/scenario_waits_behind_a_baseline_for_a_silent_node.py`. `make test` has none.

**Cost.** A shard whose holder lags may be computed twice.
