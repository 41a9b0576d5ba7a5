# The judge of `WHY NOT` relaxed a condition in a pinned subquery

State: mended
Class: checks
Found by: a tester (a model) of the mends to questions

**How it showed.** It reported a right answer at seed 771400095.

**Cause.** It pinned only the conditions that `EXCEPT` lists, where the manual pins their subqueries too.

**Fix.** It pins whatever their text has, or that of a `WITH` query which they read. A name that also stands outside them, as `LIMIT` can, stays free, and may still be reported.

**Test.** `whatif-bench why-not --seed 771400095 --cases 1`.

**Cost.** None.
