# A shuffled join or `DISTINCT` aggregate of long values is refused for memory

State: mended
Class: refused
Found by: the promise check

**How it showed.** In the first check of P67. On a node of 512 MiB, a join and a `count(DISTINCT …)` on three million texts of 128 bytes spilled, and were right.
On five million both got `53200`, before anything was spilled. With ten million on a node of 1 GiB the aggregate got it too, after spilling 150 MiB.

**Cause.** Five million are past `gather_limit_rows`, so the rows are shuffled.

1. A receiver filled a segment of up to 64 MiB for each of its shards, which no budget counted. A lone node has eight, which is all of 512 MiB.
2. The join sorts both sides, for two shards at once. The last merge of each sort took all that the pool had left, so the next sort got nothing.

That a stage reads all of a shard's segments first, as was thought, is not so: it reads them piece by piece.

**Fix.** A receiver ends its fullest segment once all together hold an eighth of the node's memory (`dataflow/src/shuffle.rs`). That answered the aggregate, and the join still got `53200`.
So merges leave a quarter of the pool to the statement's sorts, and each may have what it takes to merge that (`table_executor/src/pool.rs`). The join is answered with 440 MiB resident.

**Test.** `a_sort_can_merge_all_that_it_was_given_and_leaves_room_for_the_next`, and `bugs/timed/shuffled_long_rows_do_not_spill.py`, which takes a minute.

**Cost.** A large shuffle makes more and smaller segments on a small node.
