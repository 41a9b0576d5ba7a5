# A correlated subquery failed on rows that match no outer row

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `(SELECT count(*) FROM o WHERE o.key = t.key AND o.value::integer > 0)` cast the values of all keys. A subquery under `LIMIT 0` was run too.

**Cause.** The correlation becomes a join's key, and the other conditions stay below the join.

**Fix.** The second try also has sieves (`algebra/src/sieve.rs`): semi joins to the outer rows, below all that can fail. It tests a filter's failing conditions last, and runs nothing under `LIMIT 0`. What remains is in `nested_source_fails_on_other_keys`.

**Test.** `dialect/subqueries.sql`.

**Cost.** The second try reads the outer rows once more. An `EXISTS` may now answer where PostgreSQL's plan, a semi join, fails.
