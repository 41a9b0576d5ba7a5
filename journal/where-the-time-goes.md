# Where the time goes

## The question for machines

The main job has run on 999 machines of one core, and never at the brief's own size with two cores a node, nor with circuits. Local nodes have no relays, no links and equal cores. So only 200 machines can tell:

1. For a scenario that all holders take part in, how much of the wait is the median holder's work, how much the tail of the slowest, and how much the way there and back?
2. Under the operator's hour, are the machines computing, sending or waiting?

## On 200 machines, with the first circuits and the door

One run of 59cdd347 with one mended line of the log, built incrementally ([raw](../scale/results/200-circuits)). This is the brief's size: 200 machines of two cores and 8 GiB in eight racks, and 3 billion calls.
The calls are narrow, and not a production node's 75 GB. Traffic went through tunnels on the nodes' own cores, and the least round trip was 2 ms. The slowest machine took 2.1 times the median's time for a fixed loop, and hosts stole 3% of the median machine and up to 32%.

First each kind of request ran **alone**, back to back, through one coordinator (seed 7101). Then came 210 s of **the hour** (seed 268972991) without `with_demand`, which takes 10 s alone. After 78 s a rack with a voter was cut off for good.

`scale/where` made the figures. Holders log each request, and their clocks are set by the quickest ways there and back. A phase is the median over the answered statements, in ms from the statement's start.

**The limit** is the round trips (client, coordinator, relay, holder: 2 ms each) and the slowest holder at the speed of a loop written by hand. That is 0.7 ms of a median core for a program's 600,000 bills, and 1 ns a term for a scan.

| ms | Sent | Limit | Typical | Slowest 1%, or longest | Half have the request | Half are done | 90% are | The last is | The median holder took |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Alone:** everyday, on one node | 1,572 | 2.2 | 5.7 | 13 | | | | | |
| A quote, on one holder | 109 | 4.2 | 13 | 30 | 4.0 | | | 5.1 | 1.0 |
| A program | 25 | 7 | 60 | 75 | 9 | 14 | 24 | 55 | 4.0 |
| `itemised.cut_prices`: 15 million terms a node | 11 | 22 | 139 | 160 | 11 | 31 | 73 | 123 | 19 |
| `dearest_days.cap_every_call`: as many | 5 | 22 | 280 | 440 | 11 | 145 | 201 | 269 | 134 |
| `over_the_bundle.bigger_bundles`: as many | 3 | 22 | 557 | 1,094 | **260** | 406 | 479 | 553 | 144 |
| **The hour, before the loss:** everyday | 1,541 | 2.2 | 15 | 218 | | | | | |
| Quotes | 14,467 | 4.2 | 25 | 223 | 12 | | | 14 | 1.4 |
| Programs, of which 40% were refused | 3,616 | 7 | 798 | 2,328 | 17 | 50 | 345 | 757 | 15 |
| Larkspur's others, 24% | 317 | 22 | 856 | 3,287 | 44 | 102 | 650 | 1,055 | 25 |
| The tariffs', 36% | 1,006 | 22 | 992 | 4,739 | 33 | 200 | 768 | 1,526 | 77 |

The hour's waits are of those that were answered; counted as the targets count them, the last three rows have an endless p99. Its phases are from a quarter of the statements, and of those that asked all holders.

| The mean machine, % of its cores | Computing | Messages, timers and the kernel | Waiting for the disk | Stolen | Idle | Threads in line for a core |
|---|--:|--:|--:|--:|--:|--:|
| While another node answers alone | 0.1 | 8 | 0 | 4 | 88 | 0.01 |
| Programs, alone | 4.6 | 7 | 0 | 5 | 84 | 0.06 |
| `cut_prices`, alone | 11 | 10 | 0 | 7 | 72 | 0.1 |
| The hour, before the loss | 49 | 25 | 0.1 | 5.5 | 21 | **4.2** |
| … after it, with the cut-off rack in the mean | 35 | 28 | 0.1 | 6 | 31 | 4.0 |

Those shares are of the whole time, since a machine is sampled only four times a second. Nearly all of a request's work falls before its 90% mark. So up to there a lone program keeps a machine computing for an eighth of the time (5.5 of 2 × 24 ms),
and it waits for the rest: 9 ms for the request to come, and then for the others.

| In time | Everyday | Quotes | Programs | Others | Tariffs | The longest wait | The longest batch | … until shown |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the loss | 69% | 82% | 38% | 25% | 32% | 6.8 s | 4.2 s | 119 s |
| After it | 65% | 73% | 0.7% | 23% | 26% | 44 s | 20 s | 130 s |

All 14 batches were committed and no row was lost. 200 quotes equalled DuckDB's; no other answer was checked. The only error was `53000`. Of 24,382 missing copies 106 were left after 150 s, when the run ended, and the view of health did not answer within 10 s for over a minute.

### Why the last were last

- **Alone, it is the tail, and its cause is the host.** A program's median holder is done after 14 ms and the last after 55. 98 different machines were last in 348 statements. The fifth of the machines from which most was stolen was last in 57% of them,
  and the slowest fifth by the fixed loop in only 19%. In a third the last had lost more by getting the request late than by working long. A hedge answered in 2 ms once it was sent, so it is sent too late.
- **Three kinds wait at their coordinator** for 120 to 260 ms before any holder is asked. By reading, that is the pause for a level that is being made.
- **In the hour, it is a line at the slower half.** The slower three fifths were last in 79%, and the median holder took 15 ms for a program where the last took 810. The mean machine was idle for a fifth of the time.
- **Much of the work is waste.** A program brought 45 hedges. In the whole run 22% of the runs of shards did without a circuit, a node built 283 circuits and gave up 46 more as too large, and it read 7.8 GB of terms again. 3,480 levels were found not worth making, and 647 were made.

At the limit the hour needs 0.3 of a core from each node: 50 programs of 1.2 ms with their messages, and 14 scans of 15 ms. It took 1.5.

### What follows

1. The machines are busy, so give each less to do: cheaper terms, circuits that outlast a refresh and fit, and no level that is tried again and again.
2. Under load the tail is a line, so admit less and in one order, and move shards from slow machines.
3. Alone the tail is a pause. Hedge light work once nine in ten of its siblings are done.

## The question for 24 machines

The gate prices work by the holders' clocks, and was tuned on local nodes whose cores nobody steals. Do real links, unequal processors and hosts' pauses undo it? One placement group of 24 machines with two cores has all three.

## On 24 machines, with the gate

**They do not undo it, and it does not meet the targets** ([raw](../scale/results/24-gate)). These machines happened to lack AVX-512, so every kernel was interpreted, and a scan cost two to three times what it did on the 200.
Each had 15 million calls. People and programs came at the full rate, and quotes and new calls at these nodes' share. It was 100 s without a loss and without `with_demand`, one run each, on seed 7241.

The gate's build is from before its last mends, and also has circuits that follow a refresh and sorted leaves. The door's is that of the 200 machines, started on the same folders a minute before its run. So the rows differ by more than the gate.

| In time | Everyday | Quotes | Programs | Others | Tariffs | The longest wait | The longest batch | … until shown |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The door | 66% | 87% | 5% | 26% | 22% | 21 s | 2.6 s | 14 s |
| The gate | 82% | 96% | 81% | 49% | 36% | 30 s | 2.5 s | 18 s |

| With the gate, ms | Sent | Refused | Limit | Typical | Half have the request | Half are done | 90% are | The last is | The median holder took |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Programs | 5,050 | 9% | 5 | 499 | 18 | 51 | 278 | 482 | 24 |
| Larkspur's others | 407 | 28% | 20 | 254 | 35 | 98 | 162 | 235 | 30 |
| The tariffs' | 1,339 | 51% | 20 | 952 | 23 | 380 | 695 | 932 | 226 |

Here the typical wait is the coordinator's, for those that asked the holders. The mean machine computed for 52% of the time, spent 31% on upkeep, messages and the kernel, and was idle for 12%. The sampler did not yet tell upkeep's threads from the network's.

- **The voters are the tail.** Four of the five were last in 55% of the statements, and one alone in 35%, though none has a slow processor. In a cluster of 24 they hold a full share of the shards.
- **People are refused more than programs,** which is the wrong way round. Their scans ask 0.85 of the line even after the refusals, and the programs 0.27.
- **Nearly all waits of over 5 s began in the first two seconds,** when no shape had a price yet.

## The second question for 200 machines

Circuits now follow refreshes, the gate has replaced the door, and percentiles go in rounds. Does one gate hold with 200 coordinators and relays, and through the loss of a rack? Do early hedges cut a lone program's tail? Only machines have relays and hosts' pauses.

## On 200 machines again

**The hour went worse than before, and the early hedges did not help** ([raw](../scale/results/200-09ef703e)). It is one run of 09ef703e at the same size. Two things differ besides the code, so this is no clean comparison:
these machines all lacked AVX-512, which the first 200 were not reported to, and `with_demand` was in the hour. That ran for 180 s (seed 143830169), and a rack with a voter was cut off after 75.

| ms | Sent | Limit | Typical | Slowest 1%, or longest | Half have the request | Half are done | 90% are | The last is | The median holder took |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Alone:** everyday | 1,600 | 2.2 | 4.4 | 9.8 | | | | | |
| A quote | 90 | 4.2 | 13 | 83 | 3.9 | | | 5.1 | 1.0 |
| A program | 21 | 7 | 69 | 106 | 14 | 23 | 36 | 60 | 7.6 |
| `itemised.cut_prices` | 7 | 22 | 244 | 270 | 15 | 80 | 137 | 230 | 65 |
| `with_demand`, which took 10 s; its first three took 570 to 750 | 2 | 21 | 1,179 | 1,333 | 18 | 1,154 | 1,193 | 1,235 | 109 |
| **The hour, before the loss:** everyday | 1,625 | 2.2 | 13 | 147 | | | | | |
| Quotes | 14,959 | 4.2 | 24 | 233 | 9 | | | 11 | 1.2 |
| Programs, of which 57% were missed | 3,808 | 7 | 1,362 | 9,908 | 27 | 72 | 962 | 1,482 | 23 |
| Larkspur's others, 44% | 341 | 22 | 114 | 17,296 | 59 | 101 | 333 | 808 | 32 |
| The tariffs', 71% | 1,020 | 22 | 24 | 48,317 | 50 | 239 | 1,301 | 2,527 | 17 |

The waits are again of those that were answered. So few scans were that the typical one of the last two rows is a scenario that one node answers.

| The mean machine, % of its cores | Answering | Upkeep and messages | The kernel and tunnels | Waiting for the disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| While another node answers alone | 0.1 | **27** (1.5 in the first run) | 9 | 0 | 3 | 61 |
| Programs, alone | 7 | **39** (2.8) | 8 | 0 | 2.5 | 43 |
| The hour, before the loss | 23 | **39** (10) | 15 | 0.1 | 6.5 | 16 |

| In time | Everyday | Quotes | Programs | Others | Tariffs | The longest wait | The longest batch | … until shown |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the loss | 77% | 83% | 13% | 34% | 21% | over 60 s | 9.8 s | 180 s or more |
| After it | 65% | 67% | 0% | 25% | 19% | over 60 s | 45 s | |

All 12 batches were committed, no row was lost, and 200 quotes equalled DuckDB's. Of 15,417 missing copies 32 were left after 170 s. 104 waits ran into the driver's limits.

### What stands in the way

1. **Circuits that do not fit.** A node built 378, gave up 43 and evicted 300, where the first run evicted 12. Even with no load, upkeep took a quarter to a half of the machines, and in the hour more than the answers did.
   Sorted leaves made circuits larger and several times dearer to build, and a wanted one now displaces others. Refreshes have the same share, and only 11 ended. [That is the first thing to mend](bugs/circuits_that_do_not_fit_starve_refreshes.md).
2. **A few holders fall far behind, and the gate does not see it.** Three machines were last in 48% of the statements, and took 16 to 900 times the median holder's time. Two of them have quick processors. [What their samples show](lagging-holders.md) was found later.
   The gate prices by processor time and admits a statement whose every holder must answer, so people waited a minute where the door had refused them.
3. **No machine code without AVX-512.** A scan took the median holder two to three times as long as in the first run. Two of our three batches of machines were such.
4. **A lone program's tail is as long as it was,** 24 ms from the 90% to the last. Upkeep ran beside it, so the early hedges have had no fair trial.

## The third question for machines

Three causes of that run have been mended on local nodes and in the simulation: [the purge of free memory](giving-memory-back.md), circuits that were built again and again, and [holders that fall behind](lagging-holders.md).
Was that all? First 24 machines lose a rack, which no run of that size has done with the gate. Then 200, since laggards, relays and a loss across placement groups showed only there.

## The third run

**The collapse is gone, and the targets are still missed.** Each size ran once, on incrementally built programs and machines with AVX-512. A rack with a voter was cut off for good, and the driver drew which.
The [24](../scale/results/24-4f2b0572) ran for 180 s at 4f2b0572 (seed 19060195), with their share of the quotes and new calls. The [200](../scale/results/200-7f3f2533) ran for the whole ten minutes at 7f3f2533 (seed 93575384).
[docs/scale.md](../docs/scale.md) holds the 200 to the targets, and the results have each shape. The 24 had not passed when the 200 started. They were asked since only they had shown the collapse.

| In time, before the loss; after | Everyday | Quotes | Programs | Others | Tariffs | A person's longest wait | Until shown, at most |
|---|--:|--:|--:|--:|--:|--:|--:|
| 24 machines | 92%; 79% | 99%; 91% | 97%; 53% | 94%; 64% | 95%; 74% | 4.6 s; 4.1 s | 12 s; 28 s |
| 200 | 80%; 76% | 87%; 79% | 34%; 10% | 47%; 35% | 70%; 47% | 6.9 s; 17 s | 126 s; 111 s |

| Before the loss; ms, and % of the cores | A program: the median holder took | … the last | … all were done | Scans | Upkeep | Messages and the kernel | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 24 | 5.9 | 36 | 69 | 30 | 9 | 17 | 3 | 33 |
| 200 | 9.6 | 134 | 349 | 28 | 7 | 22 | 7 | 31 |

- **Upkeep has 7% of the cores, and no machine is always last.** The one that was last most often was so in 5% of the statements. A node evicted 45 circuits in the whole run.
- **The gate refused 64% of the programs while the mean machine was idle for a third of the time.** That is the measured cause of the miss. Every statement waits for the slowest of 200, which is another each time and takes 14 times as long as the median.
  The gate goes at that pace, so the same people asked for 0.5 to 0.7 of its time on 24 machines and over 1 on 200. Once a person is late, programs are refused.
- **So the design's next step is to finish without the slowest,** which needs a second holder that has circuits. There is no room for that in 8 GiB: the median node was resident at 5.3 GB of 6.3, and read 11 GB of terms again.
- Programs had 38% before the loss with the door, so for them the gate is no gain at this size. People's tariffs had 32%.
- Everyday scenarios and quotes are not booked. Why a fifth and an eighth of them are late was not looked into.
- The view of health did not answer within 10 s for over a minute after the loss.

**Every answer that was checked was right.** On 24 machines that was 131 quotes, and the slowest kept answer of each of 44 kinds of scenario. On 200 it was 200 quotes and 40 kinds.
The rerun of `with_demand` was cancelled there after 278 s, where 24 machines take 27, and the machines were given back before the last few kinds' turn. The rerun of `who_calls_whom` took 47 to 50 s against 3.0 to 3.3, so a join off the key grows 15 times where 3 is the aim.

1,000 machines were not run, since 200 have not passed.

## The fourth question for machines

The third run left three things unmeasured, and the next changes need a table to start from. So 24 machines run the same hour again, at acc4744c:

1. Where does the time go now, before and after a rack's loss?
2. After the loss, which nodes lead how many shards, and how long do they go without circuits? What do upkeep and repair take, why is work refused or late, and why is `whatif.health` slow?
3. What are `with_demand`'s rounds, what does its coordinator do alone, and which part grows with the cluster?
4. Why does a join off the key take 15 times as long on 200 machines as on 24? If 24 cannot tell, 64 of one core run only that, since rows make two hops from 49 on.

One machine holds five full-sized nodes. The loss of one of those is no rack's, and they have no links.

## The fourth run

[The hour ran twice](../scale/results/24-acc4744c) on the same 24 machines, which had AVX-512, each time on new nodes and for 180 s (seed 19060195). A rack with a voter was cut off after 87 and 84 s.
The first run was profiled, and asked for health about every 3 s. The second had neither, but for three nodes' stacks after the loss. **Both are worse than the third run.** These are other machines, so that does not show that the program is slower.

| In time, before the loss; after | Everyday | Quotes | Programs | Others | Tariffs | A person's longest wait | Until shown, at most |
|---|--:|--:|--:|--:|--:|--:|--:|
| First | 89%; 80% | 99%; 94% | 75%; 30% | 79%; 57% | 84%; 66% | 4.5 s; 5.0 s | 30 s; 59 s |
| Second | 88%; 81% | 96%; 90% | 59%; 35% | 73%; 59% | 77%; 67% | 5.1 s; 5.9 s | 28 s; 32 s |

The same seed on the same machines differs by 16 points of programs. So one run shows only a large gain, and the shares of the cores are the steadier figure. The limits are counted as for the gate's run.

| The first run; the second. In ms | Refused | Limit | Typical, of the answered | Half have the request | Half are done | 90% are | The last is | The median holder took |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **Before the loss:** programs | 24%; 41% | 5 | 184; 233 | 10; 11 | 25; 26 | 78; 121 | 167; 231 | 10; 11 |
| Larkspur's others | 1%; 1% | 20 | 128; 158 | 19; 24 | 62; 67 | 112; 135 | 176; 211 | 32; 34 |
| The tariffs' | 3%; 5% | 20 | 179; 286 | 15; 17 | 89; 92 | 197; 267 | 264; 425 | 52; 58 |
| **After it:** programs | 67%; 63% | 5 | 287; 314 | 11; 12 | 40; 52 | 237; 241 | 270; 286 | 16; 18 |
| Larkspur's others | 3%; 5% | 20 | 221; 225 | 25; 22 | 103; 81 | 250; 190 | 304; 241 | 51; 39 |
| The tariffs' | 11%; 10% | 20 | 347; 358 | 17; 15 | 258; 160 | 412; 391 | 537; 519 | 86; 78 |

| The mean machine that is left, % of its cores | Everyday work | Scans | Upkeep | Messages and files | The kernel and tunnels | Stolen | Idle | Written, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the loss | 6; 5 | 37; 39 | 12; 12 | 8; 8 | 11; 10 | 3; 5 | 23; 19 | 0.6; 0.6 |
| From 5 to 22 s after it | 4; 4 | **25; 32** | 9; 7 | **16; 15** | **16; 15** | 5; 8 | 24; 19 | **13; 12** |
| All the time after it | 5; 5 | 34; 35 | 8; 10 | 14; 12 | 15; 13 | 4; 7 | 21; 18 | 7.5; 7.3 |

Before the loss, the machine that was last most often was so in a fifth of the statements. In the first run that was the one from which most was stolen, 19%.
In the first run 131 quotes equalled DuckDB's, and 44 kinds of scenario their reruns. A 45th answer, with one digit changed, was found out. In the second only the quotes were checked, and they were right.

### After the loss

**The guess was that holders lack circuits. They do only briefly.** [Node by node](../scale/results/24-acc4744c/first/after-loss.md), from the first run:

| Seconds after | What happens |
|--:|---|
| 0 | Nine shards pass to eight nodes. Those have the heavy captures' circuits after 5 to 20 s, and a program costs them 2.5 to 3.5 ms instead of 1.7. From 10 s on, about 2% of the runs of shards or fewer lack a circuit that is due. |
| 5 to 22 | The nodes are only down, and repair has counted no byte. Yet each node takes in 210 MB. The stacks have `have_copied` and `part_around`, so by reading these are copies of superseded versions (`secure_being_read`). That was not switched off to prove it. |
| 22 | They are lost, and the map is balanced. 17 of 21 nodes get another count of shards to lead, from 3 to 6. For 30 s a fifth of first requests are declined. Circuits are built again: 164 are evicted in the first minute, and none in the one before. |
| 22 to 90 | Repair brings 390 MB a node, at first at 14 MB/s. Its threads have no niceness, and each MB/s takes about 0.8% of the cores. |

So copying takes a sixth of the machines or more just when they have a seventh more to do. People then ask 1.4 to 2.3 of the gate's time, and nearly all programs are refused from 15 to 50 s.
Stand-ins were 13% of the runs before the loss and 21% after it. Terms were read again at 20 MB/s a node throughout.

**`whatif.health`** took 0.02 s on the idle cluster. After the loss it took up to 2.3 s under load, and 0.3 to 0.6 s even when all was idle and whole again, at 45 ms of every node's processor.
An audit looks at each of 1,900 files, and one that misses a copy starts a survey. By reading, all audits are made again if the map has changed meanwhile. The 10 s of 200 machines did not show on 24.

### `with_demand`

[Alone](../scale/results/24-acc4744c/with-demand-and-join.txt) it takes 0.2 to 0.4 s, and a first request no more. In the hour the typical one took 0.8 s before the loss, and 2.3 to 2.6 after it.

| Step | Where | ms | Rows that it gives |
|---|---|--:|--:|
| Count by bucket | all holders | 50 to 85 | 240,000 to 300,000 |
| Find the buckets | the coordinator | 16 to 52 | 115, from 20,000 merged |
| Count the values in those | all holders | 65 to 110 | 67,000 to 87,000 |
| Find the percentiles | the coordinator | 7 to 24 | 115 |
| Add up the bills | all holders | 36 to 66 | 3,000 |

- **What grows is what the coordinator takes in:** 9.8 MB and about 0.2 s of its processor for a request. Each holder sends 11,000 counts for its 50,000 bills. In proportion that is 82 MB on 200 machines, less what relays merge.
- **Its rerun asks one shard at a time, in the whole cluster.** Two passes of 96 shards at 170 ms make its 35 s, and the machines are 90% idle. The third pass asks all at once, and takes 0.5 s. With 800 shards the two would take 272 s.
  By reading, `ShardTask::waves` goes by an estimate of the groups that is far too high, and a wave never widens.

### A join off the key

**The 15 times is first of all another plan.** With 24 machines the customers are under `gather_limit_rows`, so they are copied and no call moves. With 200 all calls are shuffled. Here the called side had the 10 million rows of the latter, but for the first line.

| `who_calls_whom` | Machines | s | Sent by a node, MB | Idle: the mean machine; the least |
|---|---|--:|--:|--:|
| 1.2 million customers, copied | 24 of two cores | 4.0, 3.3 | 20 | 65%; 33% |
| Shuffled | the same | 15 | 410 | 39%; 14% |
| … while half of one machine was stolen | the same | 31 | 410 | 65%; 5% |
| … in one hop | [48 of one core](../scale/results/48-acc4744c) | 52, 51 | 430 | 43%; 6% |
| … in two hops | [64 of one core](../scale/results/64-acc4744c), with those | 44, 39 | 570 | 45%; 12% |
| Copied all the same | 24 | over 60 | | 83% |
| Aggregated before the join, by hand | 24 | 15 | | |
| **Only the customers that were called are copied,** by hand | 24; 48; 64 | **1.1; 1.7; 4.1** | | |

- Two hops were the guess, and they were the quicker. Nor is it skew: the most called of 9,997 numbers has 0.07% of the calls.
- A shuffle goes at the pace of its slowest machine. It has four rounds, and a node sends 1,900 parcels of about 110 kB on 24 machines. Each round's rows are then written with three copies, which is half of the bytes there.
- The last line gains so much since the generated calls go to only 10,000 numbers. Real ones would not.

## The fourth question for 200 machines

Three dear shapes, the kernels' surroundings, lasting levels, a refresh's messages and [the holders after a loss](after-a-loss.md) have changed, each tried at most on one node or on small local ones.
Is the brief's own day in time, which 0.6 never ran? How much of the hour now fits, before and after a rack's loss, and where does the rest go? Do the rerun of `with_demand` and the join off the key now cost what they do on 24?
Relays, heavy keys and the plans for ten million customers show only at this size.

## The fifth run: 96 machines

**The day is in time. The hour is not, least of all after the loss. 200 machines could not be had, so the question for that size stays open.**
[96 ran](../scale/results/96-4e7091cb) at 4e7091cb: enough for relays, and for more customers than `gather_limit_rows`. They had two cores and AVX-512, and their share of the quotes and new calls.
The day ran for 240 s, **without its loss of two machines**. The hour followed for 420 s (seed 93575384), and a rack of 12 with a voter was cut off after 197.

**The rows of 7f3f2533 below are no baseline.** That run had twice the machines, and other ones, lasted 600 s, began without a day, and asked for health throughout. Each ran once, and one seed has differed by 16 points of programs on the same machines.
So these tables do not show what the changes gained. The old program was not run on these machines.

In the day none of 152 requests was refused, the longest took 0.44 s, and new calls showed within 10 s. The mean machine was idle for 84% of the time.

| In time, before the loss; after | Everyday | Quotes | Programs | Others | Tariffs | People answered in 2 s | … refused | A person's longest wait | Until shown, at most |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 96 at 4e7091cb | 91%; 84% | 97%; 92% | 90%; 35% | 85%; 46% | 93%; 66% | 98.9%; 91% | 39; 455 | 6.7 s; 8.8 s | 61 s; 66 s |
| 200 at 7f3f2533 | 80%; 76% | 87%; 79% | 34%; 10% | 47%; 35% | 70%; 47% | 94%; 82% | 451; 1,625 | 6.9 s; 17 s | 126 s; 111 s |

The limits are counted as for the first run, with a relay.

| 96 at 4e7091cb; 200 at 7f3f2533. In ms | Refused | Limit | Typical, of the answered | Their slowest 1% | Half have the request | Half are done | 90% are | The last is | The median holder took |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Before the loss:** programs | 9%; 64% | 7 | 111; 371 | 1,377; 1,602 | 18; 22 | 27; 38 | 43; 148 | 98; 349 | 4.7; 9.6 |
| Larkspur's others | 1%; 4% | 22 | 117; 307 | 1,642; 2,128 | 30; 49 | 52; 78 | 99; 151 | 141; 351 | 20; 24 |
| The tariffs' | 1%; 10% | 22 | 120; 371 | 2,351; 3,839 | 21; 38 | 50; 89 | 84; 251 | 143; 522 | 21; 34 |
| **After it:** programs | 64%; 87% | 7 | 373; 669 | 1,591; 3,426 | 22; 122 | 37; 138 | 229; 433 | 364; 638 | 9.7; 12 |
| Larkspur's others | 8%; 23% | 22 | 303; 394 | 3,715; 7,034 | 34; 63 | 77; 122 | 286; 488 | 431; 916 | 30; 34 |
| The tariffs' | 11%; 29% | 22 | 351; 490 | 4,387; 8,931 | 25; 50 | 74; 118 | 323; 486 | 522; 829 | 35; 44 |

| The mean machine that is left, % of its cores | Everyday work | Scans | Upkeep | Messages and files | The kernel and tunnels | Stolen | Idle | The least idle machine |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the loss: 96; 200 | 5; 4 | 25; 28 | 7; 7 | 9; 11 | 10; 12 | 3; 7 | 40; 31 | 21; 7 |
| After it: 96; 200 | 5; 3 | 25; 18 | 8; 7 | 15; 14 | 13; 13 | 4; 7 | 30; 38 | 3; 7 |
| … 96, for the first 85 s | 4 | 19 | 8 | 15 | 15 | 4 | 35 | 0 |
| … 96, from then on | 6 | 29 | 8 | 14 | 12 | 3 | 27 | 5 |

Before the loss the mean machine was 60% busy, which was the aim, while 9% of the programs were refused.

### What stands in the way

1. **After the loss a few machines are full, and every statement waits for them.** Two were last in 27% of the statements, and took 16 and 24 times the median holder's time.
   [From 85 s on](../scale/results/96-4e7091cb/usage.txt) they were idle for 5% of the time, and the median machine for 26%. They scanned no more than the mean. 17% and 8% were stolen from them, and messages and the kernel took 35 and 40 points against 27.
   So people ask for about all of the gate's time or more, where they had asked for 0.5 to 1, and programs are refused.
2. **It is not only the copying.** Most of that was over after 65 s, and until 80 s only 7 to 17% of the programs were in time. But from 100 s on only half were.
   Messages and files stayed at 14 points, against 9 before the loss, though a node sent hardly more. No profile was taken, so the cause is not known. Four health queries fell into that time.
3. **Work still moves twice.** From 15 to 28 s after the loss the controller found six nodes far behind, and gave 22 of their shards to other holders. Both machines of the first point were among them. What that cost was not measured.
4. **Before the loss, people are late in two spells.** Of 86 requests that were refused or took over 2 s, 29 came in the first 20 s, and 45 from 65 to 95 s. Upkeep then took 18 points, and 7 to 10, against 3 to 8 otherwise.
5. **`with_demand` still makes the longest wait.** The typical one took 0.6 s before the loss and 2.4 s after it, and the longest 8.8 s. Before the loss the longest was `one_kind_is_free`.
6. **A request takes 18 ms to reach half of the holders,** which is four times what a program then takes there. Why 9% of the everyday scenarios are late was again not looked into.

### The reruns, and what was checked

| Rerun, in s | 84 left of 96, at 4e7091cb | 175 left of 200, at 7f3f2533 | 24, at acc4744c |
|---|--:|--:|--:|
| `with_demand` | 4.3, 4.3 | cancelled after 278 | 35 |
| `who_calls_whom`: `cut_prices`, `move_half_the_customers` | 1.7 to 2.1 | 48, 49 | 3.3 to 4.0 for the query alone |
| … **`lose_listed_customers`** | **17, 18** | 50 | |

The last deletes customers, and takes as long as a shuffle of all calls did on 24 machines. So it probably misses the new plan. That was not confirmed.

200 quotes equalled DuckDB's, and 72 kept answers their reruns: the slowest of each kind in the hour, and in the day but for `over_the_bundle` and `best_plan`. A 73rd, with one digit changed, was found out.
All 44 batches were committed, and `calls` ended with exactly the rows that were sent. No node crashed, and refusals were the only errors that clients saw.
Health was first asked 122 s after the loss, and counted no missing copy, but one audit was late. At 153 s it was whole. Two nodes' repair had each warned once, at 59 and 73 s, that a segment had no reachable copy.
