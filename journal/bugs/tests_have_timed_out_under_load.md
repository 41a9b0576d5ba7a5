# The fuzzer's seed 16 has timed out twice under load, and a test of the migration once

State: open
Class: checks
Found by: runs of the tests on a busy machine

**How it showed.** Each ran into its limit of time. No answer was wrong.

**Cause.** Not proved. It may be the machine's load, or a hang of the product.

**Fix.** None yet. The next such failure should keep the nodes' logs and stacks.

**Test.** None. It has not been made to repeat.

**Cost.** None.
