# A large `LIMIT` over a `UNION ALL` runs out of memory

State: mended
Class: refused
Found by: a tester (a model) of the core's evaluator

**How it showed.** `LIMIT 400000` over a union of 160 MB gets "intermediate results pass 64 MiB" on a node of 256 MiB.

**Cause.** Both branches read the same gathered rows, and rows that were read twice did not come in waves.

**Fix.** If they do not fit, each reader gathers them again, in waves. That takes rows which are the same each time (`algebra::is_steady`), and readers on the client's node.

**Test.** `limits::rows_that_are_read_twice_need_not_fit_the_memory_for_results` in `session`.

**Cost.** None for what fitted.
