# A `DISTINCT` aggregate of long values is refused for memory, and does not spill

State: open
Class: refused

**How it showed.** In the first check of P67. On a node of 512 MiB, `count(DISTINCT …)` of a million texts of 256 bytes got `53200`.
Three million of 128 bytes were counted, and so was the million after `SET gather_limit_rows = 0`.

**Cause.** The planner gathers a stage's rows in memory unless there are more than `gather_limit_rows`, however long they are. Gathered rows cannot spill.

**Fix.** None has been tried. The planner could weigh rows by their bytes, or a query that has sent no rows could start again as a shuffle.

**Test.** `bugs/open/refused/distinct_of_long_values_does_not_spill.py`.

**Cost.** None.
