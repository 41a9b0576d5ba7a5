# A table whose shard has a quarter of a node's memory in rows cannot be purged, updated whole or read out

State: mended
Class: refused
Found by: a tester (a model) of the core's evaluator

**How it showed.** On a node of 512 MiB, a table of 14 MB on disk got `53200` for `PURGE`, an `UPDATE` of all rows, `DROP COLUMN` and `SELECT *`. So a customer could not be erased.

**Cause.** Rows that pass through the client's node come in waves, and a wave is at least a whole shard.

**Fix.** A wave that does not fit shrinks further, to a stretch of one shard's rows (`dataflow/src/portion.rs`). That takes a stage which works row by row on one table, through filters, expressions and joins. The groups or windows of one shard must still fit.

**Test.** `limits::a_shard_that_does_not_fit_the_memory_for_results_is_read_and_written_in_portions` in `session`.

**Cost.** None where a shard fits. Each portion reads a join's other side again.
