# Constraints

**The problem.** `PRIMARY KEY`, `UNIQUE`, `CHECK` and `REFERENCES` were accepted and forgotten. A scenario that inserted a plan whose key was taken
[doubled the revenue](bugs/scenario_that_breaks_a_constraint_is_answered.md). There are no indexes and no locks, appends commute, and a capture reads only some columns of some tables.

**Chosen.** A constraint is a query for a violation, over three plans: the rows that a statement adds, those that it removes, and the table after it.
A write, a commit and a scenario differ only in how they make those plans (`constraints/src/lib.rs`). Only this design was built. The others below were weighed by reading.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is a `CHECK` tested? | In that query | Inside the new value, as `NOT NULL` is. A statement would then read columns that it does not name, and leave its class. Keys need queries anyway. |
| Where are they stored? | With the table's version, by ids. A capture's origin has a copy. | In `language::Table`, which is part of every declaration, and has no ids for another table's columns. |
| How does a parent find its children? | It lists them | A scan of all entries at each `DELETE`. The list also makes a new foreign key conflict with writes to the parent, by the rule that was there. |
| Two writers | The second compares the two changes as it commits | `40001` for any two appends to a table with a key. A `COPY` from a client cannot be tried again. |
| A table that the capture does not read | It is pinned beside the capture's own, only for checks | Making it one of its own. A price sheet that refers to `plans` would then be read as captured, and give a wrong figure. Today's rows would admit a plan that the figures lack. |
| When is a scenario checked? | Beside its answer, once it is admitted | As its statements are bound. Whether `SET rate = -1 WHERE secret > 5` fails would tell a grantee the secret. |
| What may a failure tell? | Only columns that the asker may read, or that a line names. Otherwise `42501`, before any row is read | Not checking for her. She would get figures for scenarios that cannot be. Refusing only what fails tells just as much. |
| When is a key checked? | When the statement ends | Row by row, as PostgreSQL does. That depends on the order of its pages, which we lack. |

**What spares a query.** In this order: the statement sets no constrained column; its rows are spelled out; the columns' ranges decide; a foreign key's ranges leave at most
256 keys, and the parent has them all; the table has at most 1,000 rows, which the node keeps. `constraints::everyday_statements_need_few_queries` counts them.

**What a scenario pays.** The same tables with and without constraints: 200 plans and 200,000 customers. One node on four quiet cores, in the dev profile.
Each range is of three medians, taken in turn.

| Scenario | Without, ms | With, ms |
|---|---|---|
| sets no constrained column | 1.17 to 1.29 | 1.19 to 1.23 |
| `rate * 0.9`, which the ranges decide | 1.22 to 1.63 | 1.38 to 1.82 |
| `rate - 0.5` for some plans, which they do not | 1.25 to 1.80 | 1.61 to 2.24 |
| inserts a plan | 1.26 to 1.32 | 1.68 to 1.73 |
| moves a region to a plan | 1.31 to 1.33 | 1.56 to 1.60 |
| a sweep of `rate * $x`, 1,001 points | 22 to 23 | 57 to 63 |
| a sweep of `rate - $x` for some plans | 25 to 27 | 275 to 381 |

A sweep still binds and checks its points one by one, if its statements have a constrained column and an input. The joint plan could take the check in as it does validations.

**Larger statements.** One run each, in the dev profile, on three nodes of a machine that was busy with builds. So they show only orders of size.

| Statement | Time |
|---|---|
| `INSERT … SELECT` of 3 million rows, without constraints | 1.6 s |
| the same with a `CHECK`, a primary key that is not the distribution key, and a foreign key to 300,000 rows | 3.5 s |
| 100,000 more rows with greater keys | 0.43 s |
| a scenario that deletes 25,000 customers who have calls, to its error | 157 ms |

**Wrong guesses.**

- `PURGE` of a linked table first refreshed the capture. That would have changed the figures of a capture that never read the table, and a clone would have stopped the purge. Now only the pin goes.
- PostgreSQL makes a column's constraints anew with its type, and then names another of two that one row breaks. Moving ours to the end followed that for keys, and not for the foreign keys of other tables.
  It was taken out, and the random test compares only codes after a change of type.
- The random test first had `SET rate = rate + 5 WHERE rate < 5`, as if no row could move to where another was about to leave. From −1 one can.
