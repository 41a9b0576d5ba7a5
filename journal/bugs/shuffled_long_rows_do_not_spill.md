# A shuffled join or `DISTINCT` aggregate of long values is refused for memory

State: open
Class: refused
Found by: the promise check

**How it showed.** In the first check of P67. On a node of 512 MiB, a join and a `count(DISTINCT …)` on three million texts of 128 bytes spilled, and were right.
On five million both got `53200`, before anything was spilled. With ten million on a node of 1 GiB the aggregate got it too, after spilling 150 MiB.

**Cause.** Five million are past `gather_limit_rows`, so the rows are shuffled. Two things then hold memory that no budget counts, and that cannot spill:

1. A receiver fills a segment of up to 64 MiB for each of its shards (`stage` in `dataflow/src/shuffle.rs`). A lone node has eight, which is all of 512 MiB.
2. The next stage reads all of a shard's segments before it starts (`Step::open`), here some 75 MiB for each side of the join, and runs one shard more than it has cores.

Raising `gather_limit_rows` avoids both, since [gathered rows come in waves](distinct_of_long_values_does_not_spill.md). By reading, those are still refused where one shard's do not fit,
where the plan reads them twice or sends them to every shard, and in a scenario or a capture.

**Fix.** One for the first cause was built, and taken out again. A receiver ended its fullest segment early once all together held an eighth of the node's memory.
The shuffles then stayed near 300 MiB, and the aggregate was answered in 29 s, though with 499 MiB resident. But the join met the second cause. At 640 MiB it got `53200` after 30 s.
At 512 it started anew every 25 s, as a query does that is crowded out, and wrote over a gigabyte each time, until its timeout of 135 s. That is worse than a prompt refusal.

The second cause needs segments that are read as the scan comes to them, which changes how every shuffle is read. That was not tried.

**Test.** `bugs/open/refused/shuffled_long_rows_do_not_spill.py`.

**Cost.** None.
