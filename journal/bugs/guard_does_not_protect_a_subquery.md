# CASE and OR did not keep a row from a subquery, which then failed on it

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `d = 0 OR EXISTS (… WHERE id = n / d)` divided by zero.

**Cause.** A join computes its keys for every row, and its right side whether or not a row needs it.

**Fix.** What can fail on the outer row is put inside the guards, the left side of `IN` too. What can fail on the subquery's own rows stands behind a gate, which lets rows through only if some outer row passes the guards. Guards that can fail themselves, or that read parameters, now count, and so do the plain conjuncts of an outer join's `ON`. A second reader found that a series' step, `ntile`, `nth_value` and a percentile can fail too, and random queries that a guard may read a query still further out.

**Test.** `dialect/subqueries.sql`.

**Cost.** A gate reads the outer rows a second time. Only a guarded subquery that can fail has one, and it is left out if it would have over 400 operators.
