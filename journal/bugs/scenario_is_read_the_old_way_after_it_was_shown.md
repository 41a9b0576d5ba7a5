# While a named scenario was being replaced, a node could answer the old way after another had shown the new

State: mended
Class: wrong
Found by: the promise check

**How it showed.** Seed 9507 of `bugs/history.py`. One node answered by the new scenario before its `CREATE OR REPLACE`
was acknowledged. 34 ms later a node that was cut off from the writer answered by the old.

**Cause.** A node asks the catalog before it answers for a name that is being changed, but did so only for the names
that the query mentions. Named scenarios, and what a scenario's subqueries read, were not among them.

**Fix.** If any name is being changed, the node first writes the scenarios out from its cache, and asks the catalog if
they bring that name (`catch_up` in `capture/src/scenarios.rs`).
The first form of it wrote them out without a bound, and a scenario of 100 KB that was named 250 times took a node past 3 GB. With the usual bound on their text it takes 0.5 GB, as before. That was shown by hand, and has no test.

By reading, three ways of bringing a name may still be missed: `what_if()`, `sources()` or a scenario's schema inside a scenario's subquery; a portal that is bound long before it is executed; and a name that is truncated. None has been shown.

**Test.** `writes::what_a_scenario_brings_is_not_older_than_another_node_has_shown`.

**Cost.** While any write commits, such a scenario is parsed twice. It waits for the catalog if the write is to a name
that it brings, or if its subquery reads a view or a question.
