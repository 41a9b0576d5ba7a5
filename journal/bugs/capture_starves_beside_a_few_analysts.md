# Six analysts leave a capture under a tenth of a node's time

State: mended
Class: crash
Found by: a tester (a model) of overload

**How it showed.** On one core, beside six who ask short scenarios without a pause, a capture had not ended after ten times its own time. The manual gives it a fifth of each second.

**Cause.** `PriorityPool::permit` in `dataflow/src/pools.rs` pauses only a scan that has waited over 250 ms. A core is full long before, and then only niceness decides.

**Fix.** The scheduler measures what each priority gets, and pauses the higher ones while a lower has less than a fifth ([the design](../schedules-and-shares.md)). That replaces the pause of scans that had stood in line.

**Test.** `scheduler/tests/shares.rs`, and `bugs/timed/capture_starves_beside_a_few_analysts.py`.

**Cost.** On a full node with bulk work, scenarios lose up to a fifth of their time, in pauses of 10 ms.
