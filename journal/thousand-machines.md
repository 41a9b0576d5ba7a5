# The rebuilt control plane on 1,000 machines

## The question

One machine holds a few hundred nodes that share 32 cores, with handshakes over loopback. The collapse after two losses never showed there ([collapse.md](collapse.md)), so
one machine cannot tell that it is gone. Nor did it show on 200 machines. Only about 1,000 can answer:

1. Do 999 one-core nodes that start at once serve within 60 s, new and after a power cut?
2. Does the working day go on through the loss of two neighbours, and how long do scenarios and writes wait?
3. What does a one-row insert cost when 999 nodes must confirm it?

Before it, on one overloaded machine, 240 nodes of 818e1967 formed in 18 s and refused nothing through two losses, and the promise check passed with faults aimed at delegates.
One local check was missed: a node's processor time for a query or a capture was 2.2 to 2.4 times that on 24 nodes, where 2 is allowed.

## The run

One run of 818e1967: 999 nodes of one core and 4 GiB in 25 zones, 15 billion narrow calls (not a production node's 75 GB), two copies of each capture, and 400 analysts.
Traffic went through tunnels that use the nodes' cores, and processors differed by up to twice. The files are in [scale/results/999-818e196](../scale/results/999-818e196).

**The catalog stayed up, nothing was lost, and the cluster healed by itself. But scans still stop for over a minute after two losses, and almost every target of time was missed.**

| | b3086fd | Now | Target |
|---|--:|--:|--:|
| All started at once, until all are up | not in 160 s | 77 s | 60 s |
| The same after all lost power | | 86 s | 60 s |
| A one-row insert beside the day: the median of 92; the longest | 5 s | 0.65; 2.3 s | 0.3 s |
| A capture | 7 to 22 s | 5.5 to 29 s, or 2.5 to 6.9 plain queries | 3 or 5 |
| Peak memory, median and most | | 1.7; 2.3 GiB | 3 GiB |
| Open files after the losses, median and most | 4,189 on one | 147; 578 | |

The loads, in the order in which they ran. A miss is a refusal, or no answer in 60 s.

| Load | Requests | Everyday, p99 | Others, p99 | Every term, longest | Missed |
|---|--:|--:|--:|--:|--:|
| The target | | 25 ms | 0.3 s | 1 s | 0 |
| b3086fd's day | 3,777 | 57 ms | 1.2 s | 2.2 s | 0 |
| 1. The day with cold caches, and an insert and a health check about every 1.5 s | 3,808 | 340 ms | 15 s | 10 s | 1 |
| 2. Again, without those | 2,562 | 48 ms | 1.7 s | 2.4 s | 0 |
| 3. As 1, with a burst every 2 s; one node paused and its neighbour off | 7,194 | 173 ms | endless | endless | 472 |
| 4. As 2, with two more such losses | 4,090 | 76 ms | endless | endless | 168 |
| 5. As 1, just after the power cut | 844 | 1,370 ms | 10 s, the longest | 8.4 s | 0 |

No everyday scenario was missed. After each load but the second, 23 answers were held to reruns on the cluster itself, and all were right. All 250 acknowledged inserts
were there at the end, with one whose sender had been stopped. The further capture was committed only in the second load: **in the others it starved.**

## What is still wrong

**Scans back up once repair begins.** For the first ten seconds after the losses of load 3, scans took at most 1.7 s, and the write that met the losses took 9.1 s.
So failing over works. From 20 s on, most scans had no answer in a minute, writes took up to 24 s, and 82 scans got `WI002`, some for shards whose holders all ran.
Load 4 did the same at two thirds of the rate, so the bursts are not the cause. Both times there were three copies again within four minutes, after the load had ended.
The causes were not isolated. The evidence points to three:

- Scans run at a lower priority than the threads that copy files. A survivor of the victims' group had a load average of 8, and in one sample gave its scan thread a sixth of its own time.
- Each coordinator takes its own sample, always from the same eight shards. One of the low shards, 59, had 32 of the 82 refusals. Its group had lost nobody, yet had the most open files and memory.
- **The door did not close.** It refused 55 scans while 335 timed out. It was reworked afterwards (f469e21e, d69a0209), and has not run on machines since.

**Cold caches cost a minute.** In load 1 the median scan rose to 6.8 s, and was back at 0.5 s after 50 s with the inserts still going. Levels and baselines are the likely cause.
Scenarios then waited for baselines and samples of lower priority, which f7f41524 has changed.

**Even warm, scans are slower than b3086fd's,** and every node is 47% busy. The [new kernels](cells.md) take 2.5 times as long for Larkspur's long linear sums.

**Forming** spent 23 s before the first seed founded, 8 s adding voters, and 45 s on joins, during which the founder limped and lost its vote.

A scenario that names two customers read 824 terms on two nodes, in 12 to 70 ms.

**A wrong guess:** that 240 local nodes which refuse nothing would foretell this. They have next to no data to repair.
The next trial needs one placement group with full-sized nodes, and not 1,000 machines.
