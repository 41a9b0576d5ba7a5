# The fuzzer's seed 16 has timed out three times under load, and a test of the migration once

State: open
Class: checks
Found by: runs of the tests on a busy machine

**How it showed.** Each ran into its limit of time. No answer was wrong.

**Cause.** Not proved. It may be the machine's load, or a hang of the product. The third time, at a load of over 500, the log was kept. Under that seed's `shrink_thresholds = 100000000`, the plain query of 503 rows had taken 3 s and the capture's baseline 14 s. Its first scenario then timed out, which suggests starvation.

**Fix.** None yet.

**Test.** None. It has not been made to repeat.

**Cost.** None.
