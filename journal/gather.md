# Gather

**The problem.** An answer needs every shard exactly once, and two dead or paused nodes may add 2 s at most. Outputs
are combined on the way up, so a hedged shard cannot be subtracted afterwards. So an order is answered for all its shards
or none. A doubtful order races a new cover of the same shards, and one side wins whole.

## The tree

Up to 24 placement groups there are two levels, a relay for each placement group. Above that there is a third, a branch relay for each branch of
placement groups. Long work has branch relays from 13 placement groups on, since a level that is being merged is megabytes from every placement group.

| Shape | Where | Result |
|---|---|---|
| Flat: one node asks all | 200 machines, fan-out scenarios | 184 ms alone; 24 a second from 40 clients, the longest 3.3 s |
| Three levels | the same | 155 ms alone; 30 a second, the longest 1.9 s |
| Two levels | 60 machines, forty full scans at once | median 1.93 s, longest 2.14 s |
| Three levels | the same | median 2.00 s, longest 2.32 s |

These are single short runs. The first two were taken half a minute after a restart, while nodes were still checking
their disks, and the two-level run beside them was ruined by that (440 ms alone, the longest 6.7 s). So
all that we know is that flat loses, and that a third level costs little. It is used where it saves links: at 1,000
nodes a node keeps about 50 warm, and would by our reckoning keep 140 without it. (Flat was never committed: it
was 7408678 with `asks` fixed at `IfReady`. 015fb11 has the other
shapes behind a switch.)

## Hedging

**First version: by silence, and by lag.** A node quiet for 50 ms was pinged, and passed over if that took 200 ms. An
order was also repeated when it took three times its siblings' median plus 300 ms. That held on 12 machines. On 200,
forty full scans at once took 8 s at the median and 18 s at worst, and in a later run 23 s and 34 s, at 21
CPU-seconds a request where 8 do now. Our reading, from the code and that CPU figure and not from a trace:

- A relay is as late as its latest node. Repeating a *relay's* order had a second relay run the whole placement group again, which
  made that placement group later still.
- Each of a placement group's dozen relays pinged each busy node twenty times a second.
- The threshold that was too eager under overload was too lazy otherwise: 300 ms is ten scans.

**Now (015fb11).** Three changes, which were only measured together:

- A node runs an order once for all the relays that ask (`gather/retention.rs`), so replacing a relay costs a dozen messages.
- A laggard's shards go to their second holders as *spare* orders, of which a node runs one at a time. With *n* orders
  queued, spares get one turn in *n* + 1, so they cannot feed an overload, and the threshold can be tight: a quarter
  over the median, plus 25 ms. Second copies are kept open for this.
- Silence is now only the backstop: a ping after 150 ms, and 300 ms for its answer.

Hedged requests against none, on 60 machines whose scans took 21 to 58 ms, one run each
([raw](../scale/results/60-trials/spare-orders.txt)):

| | No hedged requests | With them |
|---|--:|--:|
| One analyst, fan-out scenarios: median; longest of about 170 | 35 ms; 138 ms | 35 ms; 113 ms |
| CPU-seconds for one of those | 0.53 | 0.57 |
| Forty full scans at once: median; longest of 120 | 2.59 s; 3.34 s | 1.93 s; 2.14 s |
| A burst of forty every 2 s, beside a capture: longest fan-out scenario | 486 ms | 347 ms |

So they cost 7% more CPU when it is plentiful, and 2% when it is not.

**Hedged requests for long work lost.** They were built (015fb11, removed in e838d01). A shard that is slow because it is
*large* lags on every node, and the simulation showed half of such a capture being done twice. On 60 machines as many
captures were committed with them as without (4 in 45 s).

## What went wrong

- **A relay's death undid its whole placement group's work**, since dropping a call is how work is cancelled. For long tasks the
  workers now run on for a while and keep their results, and the coordinator says when to stop (`gather/retention.rs`, f5a5424).
- **Only holders were asked.** With a map one heartbeat old, a holder just retired and two away, the simulation had reads
  refused although a copy was near. As a last resort any node of the placement group now takes the shard and fetches it (dba30b2).
- **A holder that had declined was never asked again** while another's order was still out. The independent fault
  check saw a node refuse a query for a shard that it held itself. One list had served for "failed this round" and for
  "still has the order"; they are now told apart (0a8298d). Over 40,000 simulated runs had not shown it, because their wild runs allow
  refusals and their mild ones rarely make a node decline.
