# On twelve nodes, `ORDER BY note LIMIT 50000`, an answer of 1.6 MB, gets 53200 while nothing else runs

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** `LIMIT 150000` is answered. Each holder sends its own first 50,000 rows, and the sort of those runs out of its pool, on any number of cores.

**Cause.** `SortStep::first` in table_executor/src/sort.rs chooses DataFusion's heap, which cannot spill, if 50,000 rows of that length take under 8 MiB, and
has no way back when the heap is refused memory. Presumably the heap is charged for each whole batch of which it keeps a row. A larger limit gets the sort that
spills.

**Fix.** None yet.

**Test.** `bugs/long/refused/sort_under_a_limit_fails_on_a_dozen_nodes.py`, which is expected to fail.
