# A sort under a `LIMIT` of up to 100,000 cannot spill

State: open
Class: refused
Found by: a tester (a model), as a lead

**How it showed.** On 256 MiB, the first 90,000 of 200,000 rows of 1 kB get `53200`. So do two such `LIMIT`s over rows of 200 bytes in a `UNION ALL`.

**Cause.** Up to `TOP_ROWS_MAX` (`table_executor/src/sort.rs`) the rows are kept in a heap. The planner does not know how long texts are.

**Fix.** The sort that spills was tried, by a `LIMIT` of 100,001. It answered these two, but not two `LIMIT`s over 1 kB, nor one over 3 kB. It also sorts all rows, so a lower bound would slow large tables.

**Way round.** Sort and limit the keys alone, and join the long columns to those.

**Test.** `bugs/open/refused/sort_under_a_large_limit_cannot_spill.py`.

**Cost.** None.
