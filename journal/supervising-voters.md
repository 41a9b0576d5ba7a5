# Supervising the voters, and founding in order

**The problem.** On 1,000 machines all nodes called the first etcd as soon as it ran, and it never added a second voter ([collapse.md](collapse.md)). No simulation could have shown
that, since none ran the supervision. It was ten files around one lock, in a circle of 22 imports, and half of the mended losses of data had passed through it.

## What the simulation runs

| Option | |
|---|---|
| One function from state and reports to actions, and a second loop around it in the simulation | Not built. Much of what went wrong was in the loop: what is read before what, and under which lock. A copy of it would prove nothing. |
| **Plain functions for the decisions, and one loop above a trait for the machine** | Chosen. `course`, `leader` and `discovery` decide, `rounds` carries out, and `Host` is etcd or a model. |

The functions neither wait nor lock. They do change the state that they are given, and those about strangers and disputes read Tokio's clock. Moving `Mark` into `catalog` broke the circle;
five files of `catalog` still import each other. The model has elections by each log's own list of members, and one core for each node. It has no entry that is on its way, and no operator,
so recovery, disputes and damaged databases are still left to `bugs/mended`.

With voters that resume at once, 19 of 100 seeds fail. With the real rule none of 900 does. Our first test was wrong in 4 of 100: it expected a cold start to go on although an image was from before its node had a vote.
That voter has no log, so the others [wait for an operator](cold-start.md). The test now demands that advice, and puts the true disks back.

## Founding in order

A starting node asks a voter's *node* how the catalog is, and joins when that says it is open. The leader opens it once five voters work. It opens short-handed after 5 s with a leader, or, if it is new, after 30 s without a change of members.

Reading turned up three more delays, each of one polling interval, which is 10 s on 1,000 nodes:

- A node that had been made a learner slept on before it looked at its etcd, so each of four voters could take that long.
- A writer that needed a new list of voters waited as long for it.
- Nodes that waited for the founding asked only so often. They now ask three times as often, which the voters can bear while they do nothing else.

| One run each | Five vote | All have joined |
|---|--:|--:|
| Simulated, 1,000 nodes, 3 ms a handshake and 1 ms a call; the join itself is free | 13.5 s | 19 s |
| … after a power cut | 6.6 s | 12 s |
| 80 processes, each etcd on 9% of a core, before | never | never |
| … in order, with every node still calling etcd | 42 s | 17 of 80 in 110 s |
| … and with delegates | 31 s | 36 s |
| … after a power cut | | 18 s |

So order alone gets five voters, and does not get the others in. That takes delegates.

Any voter's word opens the gate, even that of another cluster or of a history that is behind. A node that believed only its own would never reach such a catalog, and so neither mark it as behind nor exit with the reason.

## A slow catalog

A voter whose etcd had not answered in 2 s used to report that it had no leader. Every node then asked all voters, the seeds and eight others, and after 5 s the leader sent the whole database to a successor.

- The report now says *slow*, and a node that hears it merely tries the next voter later. It surveys only after three polling intervals without word of a leader.
- A new map makes a node ask only if a voter's own entry has changed, and each waits for its own part of an interval.
- A member that stores something has 20 s, and the time for which the leader was held up counts against nobody.

We did not give 20 s to a silent voter that the map still has as up. If the controller had died with it, a write would wait for the new controller, the lease and the successor in turn.
