# The operator's hour

## The questions for machines

Four local nodes give each request's processor time, but have quick cores, a shared page cache and no network. One placement group of 24 one-core machines should answer:

1. With a line for each size of work, are quotes, programs and writes still served when long scans overload the nodes?
2. What takes a node's time then?

Only about 1,000 machines can tell what a commit, a refresh and the loss of a rack cost when every node must take part, and nearly every request is the first that its coordinator sees.

## What the hour asks of a node

Each request was timed alone at 00dc2947, warm, on four local one-core nodes of 15 million calls, and multiplied by its rate. **That came to 97% of a core,** before any refresh, message or fault:
25% for the programs at 5 ms each, 22% for `itemised.cut_prices`, and 30% for four rare scenarios of 230 to 350 ms. On the machines, tunnels, messages and the host took about half of a busy core,
and a scan takes as long as the slowest needs. So we put the hour at three to four times what these nodes can do. What was left to choose is what gives way.

Letting waiting scans share a pass was the plan. It was not built: a program's 5 ms are arithmetic on 600,000 terms with its own prices, and we expected sharing to save little of that.

## On 24 machines

One run each, with no fault. Quotes and new calls were at about a node's share of 1,000 nodes' rates. `with_demand` was left out of all runs here and below, since [its percentiles](bugs/percentile_of_a_large_group_is_on_one_node.md) bring every customer to one node.

| Change | Programs missed | Quotes missed; p99 | A batch of calls |
|---|--:|--:|--:|
| [Before](repair-under-load.md#the-operators-hour), on 48, at higher rates of both | 97% | 94% | none committed |
| A line for short scans; a stage weighs only the keys that it lists; bulk work has a head start; no level for a version that is about to go ([raw](../scale/results/24-first-lines)) | 55% | 1.1% | up to 111 s |
| Filling the cache has permits of its own, and a fetch gives up after a second. **Together with** quicker kernels and quotes ([raw](../scale/results/24-4439ecf)) | 60% | 0.3%; 15 s | 4 to 15 s |

The changes within a row were not run apart. Three quarters of the tariffs' scenarios were refused in both. At a quarter of the load, the first still refused a fifth of them.

- **A wrong guess:** that the head start alone would free writes. Levels that were being made took it too, and then kept the two places for passing.
- Levels cost 2 to 5 s of each node for one shape, were then mostly declined, and came again after each refresh.
- The feed and five refreshes alone kept a node half busy. [That was cut](feed.md) afterwards.
- **Another:** that the slow quotes were of heavy customers. They ended in bunches, so a holder had held them up, and a request without siblings was never hedged. Now it is, and a small read no longer waits for room behind large ones.

## On 999 machines

One run of b6ad5b20: one core and 4 GiB each, 25 racks, 15 billion narrow calls (not a production node's 75 GB). There was one copy of each capture and not five, and no further capture during the hour.
The files are in [scale/results/999-b6ad5b2](../scale/results/999-b6ad5b2).

**Nothing was lost, and no answer that was checked was wrong. Every target of time was missed, and after the loss of a rack the overload fed on itself.**

| Before the hour | [818e1967](thousand-machines.md) | b6ad5b20 | Target |
|---|--:|--:|--:|
| All started at once, until all are up | 77 s | 63 s | 60 s |
| Larkspur's captures | 5.5 to 29 s | 5.9 to 28 s | |
| The working day with cold caches and inserts: everyday p99 of 2,158 | 340 ms | 251 ms | 25 ms |
| … the others, p99 of 381; every term, the longest of 35 | 15 s; 10 s | 1.7 s; 3.9 s | 0.3 s; 1 s |
| … a one-row insert, the median of 36 | 0.65 s | 0.40 s | 0.3 s |

That day lasted a minute, and missed no request. Loading took 37 s, and `over_the_bundle` 92. **`who_calls_whom` was given up after 150 s,** where 24 machines took 18, so the hour lacks it too.
One node was half idle meanwhile. Captures took 1.3 to 2.3 times their time on 24.

The hour had seed 296629782. After 266 s a rack of 40, with one voter, was cut off from everything and then killed.

| Missed, of those sent | Before the loss | After it | p99 before | Target |
|---|--:|--:|--:|--:|
| Everyday scenarios | 0 of 6,170 | 202 of 7,881 | 317 ms | 25 ms |
| Quotes | 17 of 53,108 | 1,646 of 33,978, and about 33,000 without a record | 1.7 s | 50 ms |
| Larkspur's other scenarios | 744 of 1,191 | 1,166 of 1,583 | endless | 0.3 to 1 s |
| The tariffs' | 2,853 of 3,457 | 3,803 of 4,448 | endless | 1 s |
| Programs | 12,091 of 13,155 | 16,889 of 16,944 | endless | 1 s |

Nine misses in ten were `53000`. **Two batches of 40 were committed,** after 35 and 257 s, and no capture showed either during the hour. The sender of quotes fell behind three minutes after the loss and never caught up;
it opens a connection for each request that waits. We stopped all senders 50 s after the hour's end. 200 quotes equalled DuckDB's. No other answer was checked.

**Following the slowest.** The write that we looked at was the correction by `call_id`, which needs every shard at the priority of bulk work, and is not hedged. So it waits for the slowest of 999 nodes.
Busy nodes were marked down, and a voter was replaced for limping, even before the loss. After it, votes changed hands again and again, and a leader had no idle time though it ran next to no scans. The catalog was out of reach for about half a minute.

**It healed by itself, but only seven minutes after the load had ended.** An ordinary node stayed fully busy for over four, while attempts to fill the cache ran into their limit of five minutes.
Another had over 1,100 sockets, and gave messages and its host nearly all its core. We suspect that it owned something that all were waiting for, and that each waiter's pings kept it from making that. This was not shown.
Copies were not whole within five minutes: 8,021 segments lacked one after nine, and 14 after fifteen. All five captures had caught up by then. The table had its 14,985,000,000 calls with the same sum of seconds, both batches, and all 37 inserts.
Seven further machines vanished from the end of the hour on. We could not tell whether their host took them back or they ran out of memory.

**Two losses in the working day** came last, on the 953 that were left, with one node paused and its neighbour off. No everyday scenario of 3,116 was missed (p99 813 ms). Of 531 scans, 92 were missed, and the longest took 38 s.
The write that met the losses took 14 s. Scans were slow before the losses too, and one more machine vanished meanwhile.

## What to do next

1. Filling the cache has no ticket, so the door does not refuse it. It should be refused first, and end when nobody waits for it.
2. A waiter pings every 150 ms however long it has waited, and a stranded one goes past its relay. Both should grow rarer.
3. A small write should be hedged, and should not ask shards whose files it can rule out by their bounds.
4. A voter that limps only because all are busy should keep its vote.
5. Give the hour's nodes four cores.

## What would break first, on paper

**At 100 billion rows** on 1,000 nodes, each has 100 million. A capture with a term for each call takes about 0.8 GB there, so two exceed the 1.1 GB that stay open in 4 GiB, and scans go at the disk's speed.
With four shards a node, each has 25 million terms, beyond the [8 million of one segment](long-scans.md), and windows take nine times as long. Shards cannot be added later, so found such a cluster with sixteen a node.

**At 10,000 nodes,** the slowest node comes first. Every scan and every commit waits for all, and from 24 machines to 999 the programs that were answered already fell from 40% to 8%.
Next is the catalog's leader, which would serve 420 delegates and had no time to spare with 42. An exchange would give a node 200 links, and a loss, which would then be usual, costs it a round.
