# Sharing one core, and staying within memory

Figures are for a lone node pinned to one core of a busy shared machine, with 15 million calls.

## Priorities

Long work runs on threads of its own at a lower priority (now the `scheduler` crate; [governor.md](governor.md) tells what changed). To see what the priority adds to the
separate threads, it was switched off by hand, while pgbench sent an everyday scenario flat out for 4 s beside two
clients that reran the plain query. Two runs each, in turn:

| | Scenarios a second | p50 | p99 |
|---|---|---|---|
| Lower priority | 1,719; 1,653 | 0.52; 0.53 ms | 3.0; 4.0 ms |
| Equal priority | 977; 921 | 0.56; 0.57 ms | 6.6; 6.8 ms |

With a scenario only every 20 ms the difference was within the noise. The price of priorities is that other programs on
a machine also come before a load or a capture.

## What overload found

Each kind of hog was sent many times at once, with a timeout or by clients that never read and then left, while the
node's anonymous memory and a small query were sampled.

| Hog | What happened | Fix |
|---|---|---|
| A product of five 200-row tables | The client got its 57014, but the core stayed busy for minutes, and six captures timed out behind it. A join yields only where its input does, and not at all while its condition rejects every pair. | Joins pause after each batch, and their conditions look at a flag (90c9755). |
| Eight `IN` lists of 1 MB | 2,273 MiB. A statement takes 280 times its text, not the hundred that its limit assumed. | Statements share 2 MiB (046b326), and only so many prepared trees are kept (f2ea50c). |
| Forty unread products | 989 MiB, of batches that no pool counts. | At most 16 open streams in a lane (6e3ae91). |

Afterwards eight kinds at once (long statements and inserts, unread scans, sorts and products, 15 million groups, 300
plain queries, three captures) peaked at 1,442 MiB resident, and the core was idle within a second of the last leaving.
No everyday scenario failed. Their p99 was up to 61 ms while the long statements were parsed and checked, which is not
done on a lane.

## Merging levels on a cluster

On twelve machines a capture failed with 53200 while merging a level of under 250,000 terms. Reading the code gave three
causes. The plan that combines partial results was marked additive, which lets the fast executor leave each batch's
groups apart, so it merged nothing. A text column was counted as the whole message that it came in. And a coordinator
held every node's result until the last had come. Such merges also ran on the scenarios' lanes (all 6338273).

The first attempt at combining results as they arrive deadlocked: the gather awaited the merge, which waited for a turn
that the node's own shard held, in a future that the gather was no longer polling. The hang was at first put down to
starvation on a loaded machine, wrongly. The merge now runs beside the orders.

The same commit warms captures. On those machines an everyday scenario had a p50 of 5 ms and a p99 of 132 ms, and on a
large cluster nearly every scenario is its node's first on that capture. What warming gains there is not yet measured.
