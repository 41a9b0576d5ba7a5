# A `LIMIT` after a deep `OFFSET` runs out of memory

State: mended
Class: refused
Found by: a tester (a model) of the core's evaluator

**How it showed.** `ORDER BY … OFFSET 300000 LIMIT 5` over six million rows got `53200` on 512 MiB. Without the `LIMIT` it was answered. [A `LIMIT` over a `UNION ALL`](limit_over_a_large_union_runs_out_of_memory.md) fails for another reason.

**Cause.** A sort that has the whole pool spills by merging all its batches. The merge encodes their keys, and where all columns are keys it takes a little more than the sort had. That was refused.
The guess that the shards' sorts starve each other was wrong: to count each only up to its share changed nothing.

**Fix.** A lone statement's merges may overdraw the pool by half (`table_executor/src/pool.rs`).

**Test.** `a_sort_can_merge_all_that_it_was_given_and_leaves_room_for_the_next`.

**Cost.** A sort can take 15/32 of a node's memory while it spills, and not 10/32.
