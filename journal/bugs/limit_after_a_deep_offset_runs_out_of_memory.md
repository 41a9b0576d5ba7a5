# A `LIMIT` after a deep `OFFSET` runs out of memory

State: open
Class: refused
Found by: a tester (a model) of the core's evaluator

**How it showed.** `ORDER BY … OFFSET 300000 LIMIT 5` over six million rows got `53200` on 512 MiB. Without the `LIMIT` it was answered. A `LIMIT 400000` over a `UNION ALL` of 160 MB is planned as a sort too, and got the same on 256 MiB.

**Cause.** Not confirmed. Under a limit each shard sorts too, and past 100,000 rows those are whole sorts, which probably starve each other.

**Fix.** None yet. [Smaller waves](large_shard_can_never_be_purged_or_updated.md) do not help: it is the operators' memory that runs out. Leave the `LIMIT` out, and fetch from a cursor.

**Test.** `bugs/open/refused/limit_after_a_deep_offset_runs_out_of_memory.py` is expected to fail.

**Cost.** None.
