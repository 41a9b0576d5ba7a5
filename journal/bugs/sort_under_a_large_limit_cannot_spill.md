# A sort under a `LIMIT` of up to 100,000 cannot spill

State: mended
Class: refused
Found by: a tester (a model), as a lead

**How it showed.** On 256 MiB, the first 90,000 of 200,000 rows of 1 kB got `53200`.

**Cause.** Up to 100,000 rows were kept in a heap, however long they were. The planner does not know how long texts are.

**Fix.** The sort looks at each batch. It keeps a heap while so many rows of that length take at most 8 MiB. From the first batch of longer ones it sorts all the rest, with what the heap had, and that spills.
A lower bound on the rows was weighed first, and would have slowed large tables of short rows.

**Test.** `governing::a_sort_under_a_limit_spills_once_its_rows_are_long`.

**Cost.** The first 10,000 rows of 1 kB now take a whole sort.
