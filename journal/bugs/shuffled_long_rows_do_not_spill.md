# A shuffled join or `DISTINCT` aggregate of long values is refused for memory

State: open
Class: refused

**How it showed.** In the first check of P67. On a node of 512 MiB, a join and a `count(DISTINCT …)` on three million texts of 128 bytes spilled, and were right.
On five million both got `53200`, before anything was spilled. With ten million on a node of 1 GiB the aggregate got it too, after spilling 150 MiB.

**Cause.** Not traced. Five million are past `gather_limit_rows`, so the rows are shuffled, and the shuffle itself spills nothing. With that setting raised the join
is answered, and the aggregate meets [the bound on gathered rows](distinct_of_long_values_does_not_spill.md).

**Fix.** None has been tried.

**Test.** `bugs/open/refused/shuffled_long_rows_do_not_spill.py`.

**Cost.** None.
