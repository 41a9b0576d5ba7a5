# A test of a power cut once waited in vain for the cluster to ask for a recovery

State: open
Class: checks
Found by: a run of the tests

**How it showed.** `everything_returns_after_a_power_cut_with_two_disks_old_or_wiped` failed once with "it never happens", on a busy machine. Forty further runs passed.

**Cause.** Not proved. The logs of other runs show that the paused voter's successor joins just before the power is cut. If it has its vote by then, there are six voters, and by [the rule](../cold-start.md) one lost disk needs no operator.

**Fix.** In the round with one wiped disk, the test now does without the recovery if four voters resume and log that they are six. It demands the same answers. A second reader (a model) found a first version weaker, which did not ask for six, and proposed this one. No run is known to have taken that branch.

**Test.** That test. It failed once, so none is expected to fail.

**Cost.** None.
