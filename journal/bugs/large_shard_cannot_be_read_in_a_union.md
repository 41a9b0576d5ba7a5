# A table whose shard passes a quarter of a node's memory refuses `UNION ALL` and a large `LIMIT`

State: mended
Class: refused
Found by: a tester (a model) of the mends of rights, logs and waves

**How it showed.** Both got `53200`, though the plain query was answered.

**Cause.** [Portions of a shard](large_shard_can_never_be_purged_or_updated.md) knew neither operator.

**Fix.** All of a union's branches are divided together, and one that reads no divided table runs with the first portion. A limit that the reader repeats is no obstacle.

**Test.** The end of `limits::a_shard_that_does_not_fit_the_memory_for_results_is_read_and_written_in_portions` in `session`.

**Cost.** None.
