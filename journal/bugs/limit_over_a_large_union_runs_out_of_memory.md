# A large `LIMIT` over a `UNION ALL` runs out of memory

State: open
Class: refused
Found by: a tester (a model) of the core's evaluator

**How it showed.** `LIMIT 400000` over a union of 160 MB gets "intermediate results pass 64 MiB" on a node of 256 MiB.

**Cause.** Not confirmed. The limit keeps the order of the branches. Both read the same rows, and rows that are read twice do not come in waves.

**Fix.** None. [That of a deep `OFFSET`](limit_after_a_deep_offset_runs_out_of_memory.md) does not help. Leave the `LIMIT` out, and fetch from a cursor.

**Test.** `bugs/open/refused/limit_over_a_large_union_runs_out_of_memory.py`.

**Cost.** None.
