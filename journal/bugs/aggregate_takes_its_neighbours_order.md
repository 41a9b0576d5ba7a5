# array_agg over a sorted subquery takes the order of another aggregate in the same SELECT that has a DISTINCT or an ORDER BY

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** The items in the order of their places are {zone,audit,mail}. Beside array_agg(DISTINCT kind) they are {mail,zone,audit}. Control: the same
aggregate by itself.

**Cause.** windows_over in language/src/build/window.rs. Gathering aggregates are made windows, and get the rule that PostgreSQL "sorts once for windows of
which one has the other's keys and more". sorts_by_itself exempts percentiles, but not a gathering aggregate with an order of its own.

**Fix.** No aggregate shares its sort with another.

**Test.** `dialect/runs.sql`, and `whatif-bench fuzz --orders`.

**Cost.** None. Each already had a window of its own.
