# One value for a statement's source

**The problem.** PostgreSQL computes a statement's source once. We computed it for each plan of a `MERGE`, again for `RETURNING`, and again for each capture and point of a scenario. Floats add up otherwise in another order, so a `MERGE` on three nodes left out 14,700 of 200,000 rows.

We expected a `LIMIT` without an order to differ too. It does not: the binder already sorts every inner `LIMIT` by all its columns. Nor can a capture that is read differ, since captures refuse sums of floats. What is left are those sums, and which of 1.0 and 1.00 a window or a limit picks.

## `MERGE` and scenarios

The rule was first "compute it once, and keep the rows". That was not built.

| Option | |
|---|---|
| Keep the source's rows | A `MERGE` may insert any number, so they would need files. And the source is not all: a subquery in `ON` or in a clause is run for several plans too. |
| One plan for a `MERGE`, with a left join | Its insertions would pass through one node, and no longer stay in their shards. It does nothing for scenarios. |
| Remember each subquery's rows for the statement | A sweep's points run different plans over the same sum, as under `HAVING sum(x) > $t`, and a long list of keys is read by each holder. Neither has rows to remember. |
| Make the plans repeatable, with terms added from the least up | Built first, in b10fe8be, since the copies of a `WITH` query already get it, and it gives a sum that PostgreSQL could give. But it holds a group's terms in one node's memory. One sum of 20 million floats got `53200` on a node of 1 GiB, where 0.6 answers. We had guessed that it would take five times as many. |
| Make them repeatable, with exact sums | Built second, in 0c317fb7, and [given up](#sums-that-postgresql-can-give). Terms are added as their shortest decimals, in their shards and in no order, and rounded once. Ties of windows and limits go by spelling. Every plan, node and retry then agrees, and nothing is kept. |

We had first rejected exact sums, since 0.1 + 0.2 would be 0.3, which PostgreSQL gives in no order, and a numeric has no NaN. The least and the greatest term mend both: their sum in floats is the answer for two terms, and wherever one is not finite.

**Cost.** Each term is converted to a text and a numeric; we have not timed that. With three terms or more, the last digits are those of the true sum, which may be none of PostgreSQL's: three times 0.1 is 0.3. A `WITH` query outside such statements keeps its sorted sum, so that no answer of 0.6 changes.
A `MERGE` with one plan that acts, and a scenario with one database, compute their source once and are left as they were.

## Sums that PostgreSQL can give

The exact sum was a wrong choice. Ten times 0.1 is 0.9999999999999999 in every order, so `floor` of it stored 1 where PostgreSQL and 0.6 store 0.

To compute the source once was weighed again, and fails as before: a subquery in `ON` has another domain in each plan, and a sweep's points share no plan. So the sum has to be a function of its bag of terms that some order of additions gives, and that needs no group in one memory.

| Option | |
|---|---|
| Sorted up to some size, and exact beyond | A million times 0.1 is still wrong. |
| A sorted sum for each hash of the terms, and then one of those | Twenty million equal terms have one hash. And for four terms it may give (a + b) + (c + d), which no order does. |
| An aggregate that streams over a sort | All terms would still be gathered on one node. |
| **Count equal terms, and add up first only the lots that are large** | Chosen. Up to about 200,000 different terms, however often each comes, it is the sum from the least up. Beyond, it is a sum of partial sums, as PostgreSQL's parallel workers make it. |

The sum of 20 million floats on 1 GiB has not been run again with this plan; the test has 265,000. Two statements can still differ in the last digits, as a scenario that is asked of one capture and of two may. So can two runs of one plain query.

## `RETURNING`

[It was a second query](upserts.md), since "an edit has lost the other tables of `FROM`". But an edit keeps whatever `SET` takes from them, as lookups. So the values of `RETURNING` are now bound in the plan of the change, and go through `edits::inlined` beside the new values. The same partner gives both. What comes out are functions of the stored row, and one scan of the old version under the edit's own condition gives the rows. A change in lots does that for each lot.

That deleted both refusals, the count that found several partners, and the second reading of the other tables. Two details:

- Where `RETURNING` has a subquery, the statement is run for the distinct rows that it changes. By keys, it would read all of the subquery's table for one row.
- The rows are gathered before the constraints are checked. So an error among them is kept until the check has passed, which is PostgreSQL's order. One that a constant of `SET` causes, as in `SET n = 0 RETURNING 1 / n`, still comes before a constraint's.

An `INSERT` has its rows in memory. Each carries its place, and `RETURNING` is sorted by that.
