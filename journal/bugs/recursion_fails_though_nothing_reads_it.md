# A recursive query's step fails where PostgreSQL never runs it

State: mended
Class: refused
Found by: the fuzzer's seed 25020, with `--recursive`

**How it showed.** A step divides by zero. The query's rows must be `IN` a subquery that has none, so PostgreSQL answers with no rows, and we give `22012`.

**Cause.** Not the recursion: a plain `WITH` query failed alike. A condition that is never true empties all the joins around it, and nothing in them is run. Here it stood under a `LIMIT`, past which the optimiser did not look.

**Fix.** It looks through a constant `LIMIT` and a sort.

**Test.** The end of `dialect/recursions.sql`.

**Cost.** None. A side that only its data make empty still spares the other nothing, where PostgreSQL's plan may.
