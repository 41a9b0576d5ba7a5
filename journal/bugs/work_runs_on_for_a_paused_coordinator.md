# Nodes went on computing for half a minute for a coordinator that was paused

State: mended
Class: crash
Found by: not recorded

**How it showed.** The coordinator of a long query was paused. The others kept their cores and permits for 30 s, in a gather, and in a shuffle in which the
coordinator had no shard. Where it had one, they stopped after 8 s, when its rows failed to come.

**Cause.** Only the connection's keepalive told a node that its caller was gone.

**Fix.** A request names its caller. Its work stops once that node has lost its lease and does not answer a ping (`Peers::departure`), which takes about 10 s. Silence
alone is not enough: a coordinator that is only busy, or that this node cannot call, would lose dear work. One that wakes asks again.

**Test.** `work_whose_coordinator_is_paused_stops`, in the simulation. The shuffle's case was checked by hand only.

**Cost.** An optional field in a task's request, and one in an exchange's order.
