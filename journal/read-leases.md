# Read leases

**The problem.** A scenario has about 2 ms and must go on while the catalog elects a leader, so it cannot ask the
catalog. Yet once a replace or drop is acknowledged, no node may answer the old way, a paused one included.

**What we do.** A node sends a heartbeat every 1.5 s and trusts its cache for 7 s. A writer sends the new value to every node that
is up, and waits for each until it confirms, is marked down, or a lease has passed. The argument is atop `lease.rs`.

Heartbeats have since been batched, the lease is the same at any size, and a node without readers gets no value: see [delegates.md](delegates.md).

Choices made on paper, with no second version built:

- *The notice carries the value.* A bare "your cache is stale" would send all nodes to the catalog at once, and make
  reads depend on it just after each write.
- *One phase, not two.* Suspending every cache before the swap would make a replace atomic across nodes, but reads of
  that name would need the catalog while it lasts. So until a replace is acknowledged (at most one heartbeat, if its
  coordinator dies) nodes may differ about it. A new name cannot differ, since an unknown name goes to the catalog.
- *A refused connection is not taken as proof of death*, because a firewall gives the same. So writes wait up to 7 s
  after a node dies, until it is marked down. Reads do not.
- *The heartbeat slows as the cluster grows* (10 s at 1,000 founders, with a lease of 20), to hold the catalog near 100
  transactions a second. It was 200 until one-core voters proved to spend half their time on that (`scale.md`).

**Measured.** With 200 idle node processes on one machine, a node used 0.10% of a core on average and the busiest
0.45%. The five etcd processes used 5% to 12.5% each: the heartbeats are the one idle cost that grows with the cluster, and
it falls on five nodes. Batching heartbeats by placement group would be the next step. It has not been needed yet.

In `two_voters_at_a_time_are_lost_for_good_and_replaced`, six voters go in three pairs (wiped, paused, wiped), the
first leader among them. Of 2,642 scenarios that needed every shard none was refused, and the longest took 0.52 s.

**Does the simulation notice?** With the wait for a lease cut to 1 s, 5 of 200 seeds failed. It is the least
sensitive of the planted bugs in `simulation.md`.

**Leases also protect readers.** A heartbeat lists the superseded manifests that the node's statements hold, and segments
go only when no node that is up lists them. A grace period would have had to be longer than the longest capture.
One simulated run in 75,907 showed the gap in that: a node just back from a pause serves for up to a second before it is
marked up, and its reader's manifest was collected. Any recent heartbeat now counts (446bfb4).
