# Counting the nodes that can do the job

**The problem.** The map knows which nodes are up. Writes and retirements took that for which can vote, or hear a notice in time. So beside a failed disk, a
stalled `voter` folder or a lossy zone, each write waited about 10 s for what could not come.

## Voters

| Option | |
|---|---|
| Leave ailing nodes out of `voters_possible` | Misses a stalled or damaged `voter` folder, and a port that is taken. |
| Each node says in its heartbeat whether it can vote | It often learns that only by trying, and a blocked one never does. |
| Each writer remembers that it waited in vain | Every node waits once, and none knows when to expect more again. |
| **The leader says when no voter is in sight** | Chosen. It has asked every candidate and seen each attempt fail, whatever the cause. |

Only the last was built (`voters/prospects.rs`). Beside a failed disk an insert takes 0.13 s. A change needs four voters, as before.

## Voters that only some can reach

Behind a closed client port or one cut link a voter votes, and yet a writer cannot ask it.

| Option | |
|---|---|
| The leader asks each etcd, and replaces one that it cannot reach | It sees neither its own closed port nor another node's cut link, and moves a vote that works. |
| The writer waits less | It would acknowledge sooner beside a voter that is really behind. |
| **The writer asks through the voter's own node, and then through the others** | Chosen, and the only one built (`voters/margin.rs`). The proof is the same read of the same etcd. |

## Lossy links

TCP turns a loss into a delay. At 30% most heartbeats still come within a lease, so the controller sees little, and a writer may not skip a live lease.
Only the node can waive it, which one that limps already does. So lossy links are one more way to limp (`control/links.rs`).

A share of late calls in a window would take a cut that has just healed for a loss. So only answers count, one call at a time: a cut gives one late answer.
At first a node judged by its own links alone. The promise check then slowed the whole network (`two_holders_fall_silent_again_and_again`, seed 2): all seven nodes
waived their leases and passed the lead round, and a `COPY` had no reply for a minute. So a late answer now counts only from a neighbour whose other links are sound.
The kernel's count of packets sent again would tell a loss from a full queue, but the sockets belong to the HTTP library. That was not tried.

Between just two zones each end has two lossy links, and only one end may go. The controller could choose, if heartbeats named the links. But the order of the zones' names
needs no third party. Two late links alone are no proof, since two throttled nodes of one zone give the same. So the other end must have found the loss too.

## Slow disks

A writer could pass a slow holder over, but on a busy cluster that would scatter copies and feed repair. So the node judges itself, as for its links: three probes in a row of over a second,
while it moves under a megabyte a second, and three neighbours' disks are prompt. Nodes that share a slow disk thus all stay.
