# A recursive query's step fails where PostgreSQL never runs it

State: open
Class: refused
Found by: the fuzzer's seed 25020, with `--recursive`

**How it showed.** A step divides by zero. The query's rows must be `IN` a subquery that has none, so PostgreSQL answers with no rows, and we give `22012`.

**Cause.** Not traced.

**Fix.** None yet. Guard the step's value, as with `nullif`.

**Test.** `bugs/open/refused/recursion_fails_though_nothing_reads_it.py`.

**Cost.** None.
