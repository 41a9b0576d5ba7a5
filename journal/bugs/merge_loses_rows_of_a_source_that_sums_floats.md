# A MERGE whose clauses cover every source row inserts thousands of customers twice, and thousands not at all

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** On three nodes, `MERGE 200191` for 200,000 customers, of whom 185,291 get a row. Exception 12 lets a sum vary, not a row vanish.

**Cause.** A `MERGE` has one plan for its matches and one for each clause that inserts. Each computed the source, and floats add up otherwise in another order.

**Fix.** If more than one of its plans acts, all are made repeatable, as the copies of a `WITH` query are. That includes the subqueries of `ON` and of the clauses. See [one value for a statement's source](../one-source.md).

**Test.** `repeated_sources::each_clause_of_a_merge_meets_the_same_source` in `session`, and `bugs/mended/clusters/merge_loses_rows_of_a_source_that_sums_floats.py` on three nodes.

**Cost.** Each term of such a sum is made a decimal, and the last digits may be none that PostgreSQL gives. Statements without a sum of floats pay nothing.
