# A materialised query's error is missed under an offset, ties or a window, and raised under an empty total

State: mended
Class: wrong
Found by: a tester (a model) who wrote none of the code, on real processes

**How it showed.** Six statements gave rows where PostgreSQL fails. Two, with `HAVING true` or `GROUP BY ()` and no aggregate, failed where it answers.

**Cause.** The search for what PostgreSQL is sure to compute had five gaps. A limit's reach left out its offset. A window never took all its rows. One flag for the whole statement said that a sort under a limit may be ours. A sum of intervals or floats counted as safe. A total without aggregates counted as reading its rows.

**Fix.** Each in its operator's rule, in `side_checks/search.rs`. Our own sorts are known by their first key.

**Test.** `golden/side_checks_reach.slt`.

**Cost.** A materialised query with a sum of intervals or floats is computed once more if the answer does not compute it all. That check has no gate, so a sum that does overflow fails even if the query is joined to no rows.
