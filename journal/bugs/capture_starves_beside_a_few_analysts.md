# Six analysts leave a capture under a tenth of a node's time

State: open
Class: crash
Found by: a tester (a model) of overload

**How it showed.** On one core, beside six who ask short scenarios without a pause, a capture had not ended after ten times its own time. The manual gives it a fifth of each second.

**Cause.** `PriorityPool::permit` in `dataflow/src/pools.rs` pauses only a scan that has waited over 250 ms. A core is full long before, and then only niceness decides.

**Fix.** None yet. Pause the higher pools whenever a lower one gets less than its measured share. Scenarios would wait a little longer.

**Way round.** Capture when there are idle cores.

**Test.** `bugs/open/crash/capture_starves_beside_a_few_analysts.py`.

**Cost.** None.
