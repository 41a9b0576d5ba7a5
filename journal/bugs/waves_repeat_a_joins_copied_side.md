# A join whose result comes in waves pays for its copied side in each

State: open
Class: slow
Found by: the promise check

**How it showed.** `bugs/history.py` misses its bound of 60 s on a starved machine: with seeds 70002, 70010 and 81003 on one join of 300,000 rows, under `shrink_thresholds = 1000`. The answer is right.

| That join, on five nodes | With the setting | Otherwise |
|---|--:|--:|
| Alone, in two runs | 3.5 and 3.9 s | 0.5 and 1.2 s |
| Its processor time | 4.7 and 5.2 s | 1.3 and 2.7 s |
| Its packets | 42,000 | 11,500 |
| Among the clients and faults of seed 81003, with a reader who pauses for about 6 s | 49 and 68 s | 9 to 26 s, 13 times |

**Cause.** By reading, and not from a profile. A large result is gathered in waves (`dataflow/src/shards.rs`). The setting makes each wave one shard, so 20 follow each other and only one node works at a time.
Each sends the join's whole other side again, and takes its turn among long work. Starved cores multiply that. With default settings it takes a result that is a thousand times as large.

**Fix.** None yet. A node could keep the copied side between waves, or the planner could count it once for each wave, and so choose a shuffle.

**Way round.** Join on the distribution key.

**Test.** `bugs/long/slow/waves_repeat_a_joins_copied_side.py` counts a smaller join's bytes on three nodes: 4.4 MB at once, and 9.3 MB in waves.
With the copied table replicated they are 1.9 and 2.0 MB, which bears out the cause. A wave's size goes by the node's memory. So with the default on a large machine the script saw only 4.9 MB, and it now gives each node 1 GiB. The recorder's bound and settings are unchanged.
