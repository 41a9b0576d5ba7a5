# Three collapses, on one machine

On 1,000 machines b3086fd did not form until its nodes were woken gradually, and two losses under load then stopped it. On one machine, overload alone
stops its scans. Before the control plane is rebuilt, each needs a test that costs no cluster. These were in `bugs/open/faults`, and moved to `bugs/mended` with the rebuild ([delegates.md](delegates.md)):

| | Script | Size |
|---|---|---|
| Forming | `nodes_that_start_at_once_never_form.py` | 80 nodes, about 70 s |
| A storm | `retries_keep_paused_voters_down.py` | 40 nodes, about 100 s |
| Overload | `overload_takes_busy_nodes_for_dead.py`, [now](overload.md) in `bugs/timed` | 12 nodes, about 125 s |

Each uses one or two cores. Every figure below is one run of dd4d2758 unless it names b3086fd, on six shared cores of 32 at load averages of 50 to 270,
often beside other runs. So they show shapes, and no threshold is exact. All three scripts also show on b3086fd, where the first one's control has three voters after 27 s.

## Scaling down

`bugs/weak_voters.py` gives each etcd a share of one core. It reads the process's clock every 3 ms, stops it when the share is spent, and refills that every 50 ms.
Unlike a fixed duty cycle, that gives about the same share on a busy machine. A faster core does more with it, and may need a smaller share to show the bugs.

The scale is not true. Handshakes grow with the nodes, but the calm load does not shrink with them: 40 nodes send 27 heartbeats a second, and 1,000 send 100.
Nodes that wait to join send 100 a second at any size. A lone etcd uses 3% of a core with no client but its own node. So few shares are both enough for calm and too little for a storm.

What failed:

- **Rationing the node with its etcd** was dropped: a node that only waits for its cluster uses 3 to 5% of a core. So these tests do not load the peer port of a voter's node.
- **Dearer handshakes,** by 30 more P-384 authorities of the same name in `ca.pem`. At 15% that collapsed, but so did its control, and with no ration 40 nodes did not form in 60 s.
- **A tmpfs of 3 GiB.** Every node took its ballast, and none founded.

## Forming

| Nodes | Share | All at once: voters | New connections, abandoned handshakes a second | Sockets at the first etcd | Control: all but the seeds paused |
|---|---|---|---|---|---|
| 40 | 5% | 1 after 55 s | 4, 3 | 60 | four etcds run after 60 s |
| 64 | 9% | 1 after 100 s | 1.4, 0.6 | 67 | five etcds run within 100 s |
| 80 | 9% | 1 after 60 s | 13, 7 | 276 | four vote after 60 s |
| 128 | 14% | 1 after 100 s | 23, 13 | 953 | five etcds run within 100 s |
| 128 | 15% | 1 after 60 s | 19, 12 | 310 | five vote after 47 s |
| 128 | 22% | 5 within 100 s | 15, 3 | 133 | five etcds run after 19 s |
| 240 | 35% | 1 after 60 s | 6, 1.5 | 243 | five vote after 19 s |

Connections come at up to a fifth of the nodes a second, which is one for each `CONNECT_TIMEOUT`. etcd gets rid of fewer, so its sockets grow without end.
The founder logs that its own etcd's "deadline has elapsed". The runs of 64 and 240 had few handshakes and stuck all the same, so **bounding handshakes will not be enough**.

**The control is only half of what was wanted.** It adds voters. But when the others were then woken at two to ten a second, not all came to serve at any share from 9 to 35%,
in up to 200 s more. No node is let in until all founders are there, so they still join in one burst. Whether that feeds on itself or the share is just too small is not known. The script therefore asks only for three voters.

## A storm

40 nodes at 9%. Unrationed and calm, their etcds used 8 to 13% each.

| | New connections a second | Abandoned handshakes | Leases not renewed | A write |
|---|---|---|---|---|
| Calm, 12 s | 6 | 0 | 0 | is taken |
| All voters paused, 30 s | 51 | | 2.3 | |
| Woken, 30 s | 57 | 55 | 3.9, which is all | is not |
| 60 s more | 18 | 20 | 2.5 | is not |
| The others paused for 40 s, and woken one a second | 26 | 0 | 0.4 | is taken |

The handshakes were ebbing before the last step, so this cluster might have come back by itself in time. At 5% they did not ebb: 45 connections a second for the 50 s
that were watched, and the first etcd's sockets grew from 108 to 224. At 12%, with room to spare in calm, a pause of 60 s left 466 sockets there, and 50 s later leases still failed.

**Two losses under load did not reproduce a lasting collapse.** 72 nodes served eight scanning clients, a writer and a capture. One node was killed and its neighbour paused.
Calls are a second, to all five etcds, at a share of 25%:

| | `Txn` | `Status` | `Range` | Longest scan, write | Most open files on a node |
|---|---|---|---|---|---|
| Idle | 58 | 22 | 9 | | |
| Load | 124 | 187 | 17 | 0.9 s, 8 s | 95 |
| Two lost | 103 | 89 | 16 | 1.7 s, 15 s | 103 |
| Afterwards | 56 | 22 | 10 | | |

Nothing was refused. At 12% a scan and a write got `WI002` and a capture `40003`. With the load gone,
a `CREATE TABLE` took 31 s. Then it was whole. Another large cluster was starting on the same cores, so that run proves little.

**Nor did a node's links to everyone show,** with only three groups. By reading, a search goes through one relay for each group, and becomes a link to every node only when
a group's three relays seem silent (`transport/broadcast.rs`). To a node that is itself overloaded they all do. That has no script yet.

## Overload

Twelve nodes on two cores, with no ration. Each scenario reads all 2.8 million terms, and every answer was right.

| | Analysts | Answers a second | Processor time for each | `WI002` |
|---|---|---|---|---|
| dd4d2758 | 4 | 13.4; 5.7 | 59; 84 ms | 0 |
| | 720 | 1.5; 0.2 | 786; 3,970 ms | 653 of 723; 710 of 720 |
| b3086fd | 4 | 13.9 | 60 ms | 0 |
| | 720 | 0.7 | 1,699 ms | 696 of 725 |

It is a cliff. Eight nodes with half the terms served 400 analysts at the same 34 ms an answer as four, with 3 refusals in 818. So a long queue by itself wastes nothing.
That the waste is repeated work comes from reading: repeats were not counted.

## The loops

From the code, with paths in `cluster/src`. *P* is the polling interval, 10 ms for each node. *T* is `unreachable_timeout`, 10 s.
**None has a budget across callers.** Only the last row has jitter. Waits for local things, and the loops of an operator's commands, of migration and of `PURGE`, are left out.

| Where | What | How often | Ends |
|---|---|---|---|
| `etcd/clients.rs`, `transport/grpc.rs`, `transport/credentials.rs` | Connects when a call needs it. A node has two sets of etcd clients, and two of peers' channels. | Gives up after 5 s, and the next call begins anew. Drops a busy link after 12 s of silence (etcd) or 8 (peers). | never |
| `etcd/catalog.rs`, `send_in_turn` | Sends a transaction to the next voter, and leaves the earlier ones out. Each copy is a write to Raft. | max(0.4 s, *P*/8), slower after every four; an eighth of that on an error | *T* |
| `etcd/catalog.rs`, `etcd/election.rs` | Each overdue transaction asks all voters who leads. | max(0.1 s, *P*/2) | 5 searches of 40 looks |
| `etcd/catalog.rs`, `voters/margin.rs` | Each commit reads from all voters, two calls each. | 100 ms | *T* and up to 40 s |
| `etcd/supervise.rs`, `run` | A node without a map, or whose call was overdue, asks a voter; failing that all, the seeds and 8 nodes. | max(0.1 s, *P*) | never |
| `etcd/leader.rs` | The leader looks at every member. | 100 ms until there is a map, or in trouble; else 1 s | never |
| `etcd/discovery.rs`, `announce` | Tells the seeds and 32 down nodes. Without a leader, every node does. | 1 s; others max(1 s, *P*) | never |
| `etcd/upkeep.rs` | Every voter compacts, and compares databases. | 1 s; 5 s | never |
| `machine.rs`, `voters/strangers.rs` | A starting node asks its seeds. | 2 s; 1 s | on an answer |
| `catalog/lease.rs`, `keep_lease` | A heartbeat of up to three transactions. After 20 s without one it reads the whole state and map. | max(1.5 s, *P*); but max(0.1 s, *P*) when failing or not up, which is *faster* below 150 nodes | never |
| `catalog/trust.rs`, `ask` | Examines a catalog that is not believed. | 100 ms | *T* |
| `catalog/notice.rs` | Tells the unaware again, and reads their heartbeats. | 100 ms; half a heartbeat | a lease |
| `catalog/proposal.rs` | Every voter enacts every proposal that it finds. | each heartbeat that finds one | 3 s each |
| `control/controller.rs` | Reads all heartbeats. Any node claims the role after 4 s without a round. | 1 s; 100 ms while not up | never |
| `transport/senders.rs` | Looks up each new caller in the catalog: 16 singly, then all heartbeats. | 100 ms after a failure | never |
| `transport/peers.rs` | Pings a peer with a call out; pings a suspect. | after half of 0.3, 1 or 3 s; 500 ms | silence; when heard or down |
| `transport/tree.rs` | Pings the usual peers. | 20 s | never |
| `transport/broadcast.rs` | Tries three relays, and then each node of the group itself. | at once | one pass |
| `control/lookout.rs` | Up to 48 nodes of a shuffle all ping each other. | 150 ms | with the work |
| `gather/cover.rs` | Hedges a laggard, races a silent node, and then insists on up to five. | 1.25 medians and 25 ms; 450 ms; 100 ms | *T*, 16 races deep |
| `replication/fetch.rs` | For each segment: the holders, the group, everyone. | 100 ms, and as much for each 100 nodes | *T*, twice at least |
| `replication/manifests.rs` | Asks the holders whether a manifest is lost; if they lack it, everyone, twice. | 500 ms | with the read |
| `replication/copies.rs` | Places copies, and looks again with a heartbeat. | 100 ms | *T* |
| `replication/repair.rs`, `replication/scratch.rs`, `dataflow/src/warm.rs` | Passes that fetch or ask. | 0.5 s after a change, 2.5 s if unfinished; 1 s; 0.2 s after a change | never |
| `dataflow/src/rounds.rs`, `load/src/exchange.rs` | Runs a shuffle again. | 100 ms more each time; 200 ms | *T* and 5 failures; 4 attempts |
| `commit/write.rs`, `dataflow/src/crowding.rs`, `lake/src/files/bucket.rs` | A lost swap, a statement crowded out, a throttled bucket. | up to 5 ms more each time; doubling to 2 s; to 5 s | each its own way |

## What the rebuild must change

| File | Change |
|---|---|
| `context.rs` | `RETRY_AFTER` gives way to one policy: backoff, jitter, and a budget as a share of first tries. |
| `etcd/clients.rs`, `transport/grpc.rs`, `transport/credentials.rs` | One link for each voter. A handshake that has begun may finish, and one that failed is followed by a growing pause. Lateness alone drops no link. |
| `transport/lobby.rs` | It bounds sockets, at 1,024. It must bound the handshakes at work. etcd has no such door, so its clients must be few. |
| `etcd/catalog.rs`, `etcd/election.rs`, `voters/margin.rs` | Only delegates call. One search for the leader serves all transactions, and copies come out of the budget. Today slowness by itself multiplies `Status`. |
| `etcd/supervise.rs`, `etcd/discovery.rs`, `etcd/leader.rs` | No other node calls etcd until five vote. A slow catalog neither has everyone survey, nor has a voter replaced. |
| `catalog/lease.rs`, `placement/mod.rs` | Heartbeats go in batches, never faster after a failure, and read changes. Their pace does not come from `--nodes`. |
| `control/controller.rs`, `node.rs` | Nodes join group by group. Their polls of 10 ms become notifications. |
| `transport/senders.rs` | Incarnations come with the view, so a new caller costs the catalog nothing. |
| `transport/peers.rs`, `transport/latency.rs`, `control/lookout.rs` | Signs of life do not queue behind work, and a node that is late itself suspects nobody. |
| `transport/broadcast.rs`, `replication/fetch.rs`, `replication/manifests.rs` | No fallback to every node. The map says where former copies are. |
| `gather/cover.rs`, `dataflow/src/pools.rs` | Hedges and races come out of the budget. What cannot be answered in time is refused at the door, with class 53. |

Then the first script should ask that all nodes serve, and the second should pause the voters for a minute.
