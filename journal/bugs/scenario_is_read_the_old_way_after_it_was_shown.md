# While a named scenario was being replaced, a node could answer the old way after another had shown the new

State: mended
Class: wrong
Found by: the promise check

**How it showed.** Seed 9507 of `bugs/history.py`. One node answered by the new scenario before its `CREATE OR REPLACE`
was acknowledged. 34 ms later a node that was cut off from the writer answered by the old.

**Cause.** A node asks the catalog before it answers for a name that is being changed, but did so only for the names
that the query mentions. Named scenarios, and what a scenario's subqueries read, were not among them.

**Fix.** A snapshot from the cache knows which names are being changed. Once a statement's names are resolved, and if it has looked up one
of those, the node takes the snapshot again from the catalog and resolves them anew (`Transaction::catch_up`). The names of the questions in its `FROM` are resolved first. A statement that fails there counts as having looked up all.
At first so did any with such a question, which made it wait for an election behind any write.

The first fix foresaw the names instead, by writing the scenarios out from the cache. It missed `what_if()`, `sources()` and `s.c` in a scenario's subquery, a
truncated name in `SET scenario`, and the new name of a capture's table or column. Each of these was shown. A portal that is bound early was never affected, since it begins a block.

A write to a capture's own table is no reason to ask, or a load would make declared scenarios wait for an election. If a column is then unknown, the statement is tried again.
An `ALTER TABLE` that gives one column's name to another raises no such error. So its commit also writes the captures' pins anew, which is a reason to ask (`announce_reused_column_names` in `tables/src/commit.rs`).

**Test.** `writes::what_a_scenario_brings_is_not_older_than_another_node_has_shown`.

**Cost.** While a write commits, a statement that looks its name up is resolved twice, and waits for the catalog. One with over 16 questions in its `FROM` does so for any write.
Such a rename writes one more manifest for each capture of the table.
A view no longer waits for a write to something that it does not read.
