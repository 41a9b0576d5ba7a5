# `LEFT JOIN LATERAL unnest(tags) ON true` over one array of 12,000 integers gets 53200 on a node of 1 GiB, and so does `ARRAY(SELECT … FROM unnest(tags))` over two of 20,000

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The same rows by CROSS JOIN take 20 ms. Over 5,000 arrays of 300, neither ends in 6 s.

**Cause.** a correlated `unnest` is decorrelated (language/src/build/decorrelate) with the array itself as its key: the distinct arrays are unnested, and each
element then carries its whole array through a join (`IS NOT DISTINCT FROM`), a window or a grouping, which hash and copy it.

**Fix.** None yet.

**Test.** `bugs/long/refused/each_element_carries_its_whole_array.py`, which is expected to fail.
