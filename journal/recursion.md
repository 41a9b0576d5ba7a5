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

## PostgreSQL's own tests

Its `with.sql` of version 15 has 303 statements besides those of transactions. Each was sent to both, with temporary tables made lasting. This was before arrays and functions came, and before `SEARCH` and `CYCLE` were refused by name.

| Outcome | Statements |
|---|--:|
| The same rows, or the same success | 79 |
| The same error | 55 |
| A syntax error: `SEARCH`, `CYCLE`, `EXPLAIN` with options, `INHERITS` and their like | 47 |
| Refused: a write inside or after a `WITH` | 38 |
| Refused: rules, triggers, their functions, and `CREATE RECURSIVE VIEW` | 23 |
| Refused: arrays, `money`, `random()`, a subquery in `VALUES` | 9 |
| A relation is missing, since the statement that makes it was refused or it is another file's | 16 |
| Other rows in a table, since a write to it was refused | 29 |
| `pg_get_viewdef` shows a view as it was written | 2 |
| `pg_typeof` of a quoted literal, in the catalog's interpreter | 2 |
| Another code for a column without a type | 2 |
| Ran into the timeout: an endless recursion inside another's step, under a `LIMIT` | 1 |
