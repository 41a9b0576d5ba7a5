# On 26 nodes, a large query that is stopped just as it is sent out keeps holders busy for twelve more seconds

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** No fault is needed. The query is sent again and again with timeouts of 1 to 8 ms. After one of them a core stays busy for 12 s. After a
timeout of 200 ms none does, and none does on 24 nodes, which have no relays.

**Cause.** cluster/src/gather/retention.rs. `CancelGuard` sends `Forget` straight to the holders, where it overtakes the request that goes through a relay.
`Retention::forget` remembers nothing, so the late request is retained, and `LONG.runs_on_for` keeps it running without a caller.

**Fix.** None yet.

**Test.** `bugs/long/faults/cancelled_query_runs_on_for_twelve_seconds_behind_relays.py`, which is expected to fail.
