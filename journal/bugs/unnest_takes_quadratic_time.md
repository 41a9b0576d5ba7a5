# `unnest` of one array of 1.2 million members takes over five times as long as that of 120 with 10,000 each

State: open
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `by_places` (crates/exact/src/kernel/nested.rs) splits the whole value again for each batch of places.

**Fix.** None yet.

**Test.** `bugs/long/slow/unnest_takes_quadratic_time.py`, which is expected to fail.
