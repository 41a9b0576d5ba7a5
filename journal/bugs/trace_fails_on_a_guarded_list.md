# trace() fails on rows that WHERE keeps away from a series or jsonb_array_elements

State: mended
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 traces it.

**Cause.** To count a join's rows, a traced query joins a list through a domain, which has all outer rows. A plain query keeps the series on top of its rows, where `WHERE` goes first.

**Fix.** A trace that still fails after its other precautions is made once more, with NULL for whatever fails (`Care::SparesAll`). The query has been answered by then, so it fails only on rows that the query drops. That also covers lateral subqueries, and a cast in a view that a list is made from.

**Test.** The end of `golden/joins_that_drop_rows.slt`.

**Cost.** Such a trace is tried five times. The row is counted as dropped by the join to the list, which it meets before `WHERE`.
