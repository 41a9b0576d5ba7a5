# No fault or overload feeds on itself

[collapse.md](collapse.md) has the problem: retries without a budget, handshakes that were given up and begun again, busy nodes taken for dead, and searches of
every node. This page has what was chosen. Each figure is one run on 32 cores shared with builds, at the load average given, so they show shapes.
The changes were measured together: what each gains alone is known only where a line says so.

## Retries and links

One `Backoff` and one `Budget` (`cluster/src/retry.rs`). The jitter is seeded by the node's incarnation, so the simulation still replays.
A first try earns a fifth of a repeat, which is one hedge for each gather on five nodes. Half of the savings are kept from hedges: when a node pauses, every gather under way
needs a race at once. A race without funds waits a second and then goes ahead if the node is still silent, since it then doubles no work.

A link is dropped when the peer's *kernel* has acknowledged nothing for 8 s, and no longer when its process is late. So a paused voter wakes to the connections that it had.
The price is that a call to a paused process hangs for 90 s unless its caller pings or has a timeout. A refused connection begins no pause, so a node that restarts is reached at once.

## Busy is not dead

| Option | |
|---|---|
| Pings over UDP, or over a link of their own | Not built. They would say nothing of the link that carries the work, and the second doubles the links. |
| Timeouts that grow with false suspicions | Not built. Two silences in a row would then pass 2 s. |
| Statements' threads four steps nicer than the network's | Chosen. Their ratios to each other stay. |
| Time in which a node's own timers were late counts an eighth | Chosen. |
| `WI002` only for a node not heard of in the whole timeout | Chosen. Before, the first hiccup after the deadline ended the wait for a node that had answered all along. |

## Nobody asks everyone

By reading, this is how a healthy node came to have thousands of sockets. A new holder asked *itself* first, took its own "I lack it" for a holder's, and so searched all nodes, once for
each segment. That made it late, so all relays seemed silent, and it went round them. Now a search needs every holder that is up to have declined, one node makes it for its group
and for all segments wanted meanwhile, and nobody goes round the relays. In the simulation, 100 stray segments wanted by a group cost a bystander at most three messages.

Above 72 nodes, small requests and gathers of few shards take the tree too: two more hops on warm links, in place of a first packet that can take seconds.
Large segments and shuffles still make links of their own.

## The door

[The gate](booked-work.md) has replaced it.

| Option | |
|---|---|
| Holders refuse | Not built. Each refuses other statements, and the rest of their work is wasted. |
| A limit for each coordinator | Not built. A thousand limits of one are a thousand scans. |
| The busiest node's line travels with answers and requests | Chosen (`gather/door.rs`). |

These things were wrong at first. The simulation offers 80 scans a second for a minute to nodes that can do 20:

- **Pace as a request's time over the mean length of the line:** 455 answers in time, of 1,200. It reads low while the line grows and high while it drains. Over the requests *finished* meanwhile: 663.
- **A gather whose hedge had won** reported only the quick nodes, and opened the door. Now it can only lengthen the estimate: over 1,080.
- **Users' shares over 32 gathers.** While the flooder was shut out, the modest user became the greediest and was refused. Now 256.
- **A crowd at all doors in one instant.** On 26 nodes all of 1,040 analysts got in, and waited 30 to 40 s. Now a coordinator lets in eight, and then two for each answer.
- **A lone client was refused** on a very busy machine. By reading, its own earlier gathers and their background work counted as a line. Neither does now.
- **Ten of twelve sweeps were refused by an idle node.** Each point counted as a statement, and the burst before had not been forgotten. Now an empty line forgets it.
- **Four analysts were refused** on a noisy machine, by reading because a slow node's pace was extrapolated. Now only a line in which eight were counted is.

| Processes on one machine | b3086fd | Now | Load average |
|---|--:|--:|--:|
| Scans in time at 4 times the capacity, against the best rate: 6 million calls | 0 (20 million) | 0.92 | 125 |
| … 20 million, while a burst could still reach 8 s and not 6 | 0 | 0.26 | up to 600 |
| … while the door opened wide whenever it counted fewer than eight | 0 | 0.18 | up to 540 |
| Processor time for an answer, 1,040 analysts against 4, before the crowd was held back | 84× | 1.8× | up to 600 |
| The same with 720 on twelve nodes, three runs | 28× | 1.0×, 1.1×, 0.9× | 125 to 600 |
| … their `WI002`, now all for the catalog | 696 | 22, 0, 567 | |
| The same once a crowd was held back, one run: time; `WI002` | | 1.0×; 0 | up to 650 |
| The longest wait for `WI002` of ten scans, against the timeout | 10× | 1.08× | 125 |
| Of 24 sweeps in `FROM` that each fit alone, refused (before: version 0.4.0) | 14 | 0 | 125 |

A node that is cut off answers `53000`, since `WI002` promises that the timeout has passed.

## Left

- Everyday scenarios that need no gather are not shed. At four times one node's capacity they waited 2 to 3 s, bounded by its connections.
- Captures keep their share against scans, but not against a flood of gathers that are each light: one took 30 s beside 26 such analysts.
- Nodes that share a starved core take themselves for limping, and step aside.
- A shuffle that lacks a shard makes five attempts, of one timeout each.

## On a shared machine, at 00dc2947

One run each, on ten cores of a machine with a load of 20 to 150.

| | Measured | Aim |
|---|--:|--:|
| Processor time an answer with 1,040 analysts against 4, on 26 starved nodes (33 requests got `WI002`) | 1.98 | 2 |
| Heavy scenarios answered in time under four times the capacity, against the best rate | **0.34** | 0.8 |
| The longest wait for `WI002`, in timeouts | 1.02 | 1.2 |
| The longest wait after two losses: a scenario; a write | **3.9 s; 20 s** | 2 s; 10 s |
| A zone is lost: scenarios in time; the longest write | all; 29 s | 95%; 30 s |

At 973c85a7, once each on a quiet machine: the share under four times the capacity was **0.71**. After two losses a scenario waited up to **6.7 s** and a write **17 s**, and up to a fifth of the heavy scenarios were refused.
384 nodes formed in 15 s, and refused nothing through two losses. Against 24, a node's processor time was 1.5 to 2.6 times as much by the kind of work, and its sockets **4.1 times** as many (a voter's 5.0), where 4 are allowed.
