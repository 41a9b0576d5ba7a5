# A table whose shard has a quarter of a node's memory in rows cannot be purged, updated whole or read out

State: open
Class: refused
Found by: a tester (a model) of the core's evaluator

**How it showed.** On a node of 512 MiB, a table of 14 MB on disk got `53200` for `PURGE`, an `UPDATE` of all rows, `DROP COLUMN` and `SELECT *`. So a customer could not be erased.

**Cause.** Rows that pass through the client's node come in waves, and a wave is at least a whole shard.

**Fix.** None yet. A wave should be able to take part of a shard, and a rewrite a few files at a time. More memory or more shards get round it.

**Test.** `bugs/open/refused/large_shard_can_never_be_purged_or_updated.py` is expected to fail.

**Cost.** None.
