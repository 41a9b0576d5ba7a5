# Writes wait a second or two when a voter stops cleanly

State: open
Class: slow
Found by: the promise check

**How it showed.** In the first check of P48, which says that no write waits for a node that stops cleanly or limps. On seven nodes the longest insert took 0.6 s with all up,
and 0.4 s beside such a node without a vote. It took 2.2 s beside a voter that stopped, and 2.0 s beside one that limped. [The manual](../../docs/operating.md#stopping) admits the former.

**Cause.** A write waits until the catalog has as many voters as it could have, so it waits for the successor to catch up. See [Leaving and limping](../faults.md#leaving-and-limping).

**Fix.** None has been tried in this version. The node could hand its vote over before it leaves, as one that retires does. But it would have to keep its voter
running until the successor votes, so every restart would move a vote, and a stop of the whole cluster would change the members while their nodes exit. That risks more than the wait costs.

**Test.** `bugs/open/slow/writes_wait_for_a_stopped_voter.py`.

**Cost.** None.
