# A write waits 12 to 19 s when voters are paused

State: open
Class: slow
Found by: pausing delegates and voters, two at a time

**How it showed.** On 28 and 52 nodes of a busy machine, an insert just after the fault took 12 and 15 s with the leader and a delegate paused, and 16 and 19 s with two voters.
With two delegates it took 7.6 s. The aim is 10. Every node then gave the right count.

**Cause.** The leases have run out after 7 s, but a write is acknowledged only when the catalog has its voters again. The first learner started 8 s after the fault,
each took 3 s to vote, and there is one at a time.

**Fix.** None yet. To acknowledge with four voters would save one learner's time, but the catalog would then not survive two more losses at once.

**Test.** `bugs/long/slow/writes_wait_for_successors_of_paused_voters.py`.

**Cost.** None.
