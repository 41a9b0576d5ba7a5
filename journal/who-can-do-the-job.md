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

## Lossy links

TCP turns a loss into a delay. At 30% most heartbeats still come within a lease, so the controller sees little, and a writer may not skip a live lease.
Only the node can waive it, which one that limps already does. So lossy links are one more way to limp (`control/links.rs`).

A share of late calls in a window would take a cut that has just healed for a loss. So only answers count, one call at a time: a cut gives one late answer.
At first a node judged by its own links alone. The promise check then slowed the whole network (`two_holders_fall_silent_again_and_again`, seed 2): all seven nodes
waived their leases and passed the lead round, and a `COPY` had no reply for a minute. So a late answer now counts only from a neighbour whose other links are sound.
The kernel's count of packets sent again would tell a loss from a full queue, but the sockets belong to the HTTP library. That was not tried.
