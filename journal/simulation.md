# Simulating the cluster

**The problem.** The races that matter in commit, collection, repair and gather take a particular order of events,
and a test with real processes takes half a minute to try one.

**What we do.** `Node` gets its catalog, network and disk as traits, and `crates/cluster/src/simulation` supplies them
on tokio's paused clock. turmoil was not used: it simulates sockets, and etcd would have needed a stand-in anyway. A run
covers a minute or more of faults under load and costs about 30 ms. The voters, gRPC and the real store are not in it;
`crates/whatif/tests/it/cluster.rs` covers those.

    SEEDS=0..100000 cargo test --release -p cluster the_promises

At 71244ae, 75,907 of those seeds were run before the machine was needed for other work. One failed (6524), and is
fixed in 446bfb4. All 100,000 passed at 78c356d, after the gather was reworked, and again at d9156a9 and f201bf8. One run in 16
has two placement groups, and none has branch relays.

**It can fail.** Each of these was planted at 71244ae and run on seeds 0 to 199:

| Planted | Seeds that failed |
|---|---|
| A commit on two copies | 109 |
| Readers' pins ignored by collection | 62 |
| Copies not confirmed again before the swap | 48 |
| Collection judges writes newer than its view | 30 |
| A writer waits 1 s for a silent node, not a lease | 5 |

**What it found** is told in `placement.md`, `gather.md` and `catalog.md`: 1 of the first 100 seeds failed, and about
10 of the first 2,000. All were refusals, delays or a cluster that did not settle. None was a wrong answer.

**All faults at once** are drawn by `assortment.rs` (`SEEDS=0..3000 cargo test --release -p cluster every_kind`): thirteen kinds
on two nodes, among them twins and disks that stall or fail, beside joins, cloned disks and retirements, and in a third of the runs
a false catalog, during which a node restarts or is wiped. The voters are not simulated, so a wiped seed is only a wiped node
that meets an empty catalog. `deleting.md` tells what it found. Shedding on two confirmations, when planted, fails 86 of its first
100 seeds, and health that is content with two copies 17. Two of some 8,000 seeds failed by the test's own fault: it held removals
to names that a paused node had read earlier (21561), and put a catalog back over one that a commit had mended (20001).

**"The load did nothing"** (seeds 1029, 1671 and 2760 at 9ab4a00) was the test's own luck. Those runs drew three to five pins, and each
was a removal, found no table yet, or lost its node. The load now goes on until a pin has been read, and the assertion is unchanged.

**A second reader holds these three changes to be as strict as before.** The longer load only adds commits to those that are checked,
and still fails if no pin is ever read. Removals are now noted before the names are read, and never forgotten, so one is judged a look
later; what was garbage when it went cannot be named afterwards, so no verdict is false. And where a commit has changed the damaged name,
the run keeps that catalog: had a node built on the damage, the history's check would miss the acknowledged append. As before, removals
within ten seconds of a fault are not judged, nor are those of a segment that loses its name before the next look. Two
processes drew the same faults at the same instants in all of the first 100 seeds.

**Twice the test was wrong.** It subtracted a reader's holding time from reads that had held nothing, and panicked.
And its last reads could go to a node that finished retiring at that moment (about 1 run in 700); it now first waits
for retiring nodes to leave, and fails if they do not.

**A second reader held 52cd2b3 to be looser than before, and restored the check.** It let every other retiring node live to empty
its store, in all simulations. So for those nodes no seed showed any longer that the disk can be lost at the tombstone. Now every node loses it
there again. Emptying has runs of its own (`copies_are_kept_while_retiring_nodes_empty_their_stores`), and only they give a process to a twin
that has joined at a retired address. That a machine with a tombstone is taken away, and not started, is as strict: its disk goes no later.

**A third reader holds the harness to be as strict as in 0.2.2,** from its difference to that version. The earlier runs have their seeds, limits and
judges, never call `replace_if_admitted`, and lose the disk of a serving node at its tombstone. The real program refuses a folder with a tombstone
before it makes a node (`machine.rs`), so not starting one hides nothing. One case is left: a node that was retired while it was away empties its store
inside `Node::join`, so in every run its disk goes up to 15 s later. That is the system's own behaviour, and the disk is still thrown away.
