# Writes wait a second or two when a voter stops cleanly

State: mended
Class: slow
Found by: the promise check

**How it showed.** In the first check of P48, which says that no write waits for a node that stops cleanly or limps. On seven nodes the longest insert took 0.6 s with all up,
and 0.4 s beside such a node without a vote. It took 2.2 s beside a voter that stopped, and 2.0 s beside one that limped.

**Cause.** A write waits until the catalog has as many voters as it could have, so it waits for the successor to catch up. See [Leaving and limping](../faults.md#leaving-and-limping).

**Fix.** A node that stops keeps its voter running until a successor votes, for up to 6 s (`Supervisor::resign`). We had feared that every restart would then move a vote, but it did
already, once the node had gone. We had also feared changes of members while a whole cluster stops. So a node gives up the wait as soon as another voter stops or is silent, and a leader that stops ends its change and begins none.

A voter that limps cannot be waited for in this way, and [writes still wait for its successor](writes_wait_for_a_limping_voter.md).

**Test.** `a_node_that_stops_passes_its_vote_on_unless_all_stop` and `a_cluster_starts_again_however_its_nodes_were_stopped` in the simulation; `bugs/timed/writes_wait_for_a_stopped_voter.py`.

**Cost.** A voter's node takes 2 to 3 s to stop, where another takes 1.2.
