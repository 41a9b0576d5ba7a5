# A subquery that no row asked for raised an error

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT (SELECT sum(1 / z) FROM c) FROM nothing` divided by zero, and so did a scenario that left no outer row.

**Cause.** A subquery is the right side of a join, which is computed first.

**Fix.** A plan with a subquery that can fail runs as before. If it fails on its data, it runs again with gates (`algebra/src/gate.rs`), which let no row into a subquery unless there is an outer one. That holds for queries, for making a capture, and for scenarios, where the capture is rerun.

**Test.** `dialect/subqueries.sql`.

**Cost.** Such a statement holds back its first 100,000 rows, and one that truly fails runs twice: under a scenario, the second time as a rerun, whatever `undeclared` says. If the capture's tables are gone, or the error comes after those rows, it stands.
