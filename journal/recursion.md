# Recursive queries

Accounts form trees, and an allowance that is capped rolls over from month to month. Neither can be written with a window.

## One operator with a closed step

| Option | Why not, or why |
|---|---|
| Unroll it | The depth depends on rows, which a scenario may change. |
| A plan with a back edge | Every rewrite would have to know that a subplan runs many times. |
| **An operator with inputs, and a step that is a closed plan** | Its inputs are varied, cut and stored like any others, and nothing looks into the step. |

All that the step reads besides the last round is an input, computed once. A parameter is an input of one row, and an outer row's values are further columns.

The operator records its **partition**, the columns that each row takes unchanged from the row that it was made from, and its **order**, one that grows with each round. A ledger is so many accounts that go on by themselves, and no fixpoint. The planner keeps a partition on its shard.

No row moves between two rounds. A tree whose rows are spread by another key is gathered on one node: an exchange for each round would cost more than most trees take.

## Ending

PostgreSQL runs until its disk is full. Here the statement gets `53400` after 100,000 rounds, or after reading 100 million rows. On a development build that took 2 s for a counter, 4 s for rows that double, and 6 s for a cycle through a join.

`WHY NOT` does not relax what ends the recursion. It would have to run each such set to the limit.

## The order of its rows

PostgreSQL gives them round by round, and people rely on that: `array_agg` over a walk up a tree is a path. At first they had no order here, which [gave wrong answers](bugs/group_over_a_recursion_shows_a_later_rounds_value.md).

| Option | Why not, or why |
|---|---|
| The binder adds a counter to the seed and the step | `UNION` would compare it, and it cannot pass a step's `DISTINCT` or inner aggregate. |
| The column that is the operator's *order* | Few recursions have one. |
| **The executors number the rounds, in a column that is added only where the order shows** | A plan that only adds the rows up stays as it was. |

A seed's own order, as of `VALUES`, is handed on in further columns, if the step goes row by row. `UNION` passes over them, and each round is sorted by them first, so that the first of equal rows goes on.
The rows that one row gives by a join are tied, since PostgreSQL's order of those depends on its plan. So is all of a round if the step groups. A step with a series or a window [numbers its round](runs-of-rows.md).
Relaxed SQL cannot spell out how we break such ties.

A sort reads all its rows, so `LIMIT 3` over a counter without end would no longer have stopped. The table executor counts the rows that reach a sort by the round, and begins no round once the limit is met. That also stops a
subquery's recursion, which had always been sorted.

## PostgreSQL's own tests

Its `with.sql` of version 15 has 291 statements besides those of transactions, options, `EXPLAIN`, `COPY` and indexes. Each was sent to both, with temporary tables made lasting.

| Outcome | Statements |
|---|--:|
| The same rows, success or error code | 128 |
| Refused: a write inside or after a `WITH` | 35 |
| Refused: `SEARCH` and `CYCLE` | 19 |
| Refused: rules, triggers, their functions, and `CREATE RECURSIVE VIEW` | 21 |
| Refused otherwise: identity columns, `INHERITS`, row values, `random()`, a subquery in `VALUES` and their like | 15 |
| A relation is missing, since the statement that makes it was refused | 16 |
| Both fail, and we with one of those refusals or for an unknown type | 23 |
| Other rows in a table, since a write to it was refused | 29 |
| `pg_get_viewdef` shows a view as it was written | 2 |
| `pg_typeof` of a quoted literal, in the catalog's interpreter. One of them is accepted wrongly. | 2 |
| Ran into the timeout: an endless recursion inside another's step, under a `LIMIT` | 1 |
