# A few conjuncts of a change are still tested in another order than in PostgreSQL

State: open
Class: wrong

**How it showed.** With `CASE x WHEN …`, a comparison of rows, `> ANY` of an array, `IN` over floats, `make_interval` or a unary plus in one conjunct and an error in another, the change can fail where PostgreSQL succeeds, or the reverse. The rows that a change which succeeds writes are right.

**Cause.** The binder writes these out as other operators, and costs are counted on the result.

**Fix.** None yet, and none tried. Each would have to note its cost, as written casts do.

**Test.** `bugs/open/wrong/rewritten_conjunct_has_another_cost.py`.

**Cost.** None.
