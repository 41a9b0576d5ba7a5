# Side checks: errors that no row needs

## The problem

PostgreSQL computes all of a materialised `WITH` query, and a one-time test before any row. We gave rows where it fails. [Two fixes](where-we-stop-following-postgresql.md) had been taken back: one failed where PostgreSQL answers,
and the other, a fence, took a capture from 21 terms to 100,011 and a join out of memory.

## What was chosen

The answer keeps its plan. Beside it stands a count of what can fail, which gives no row (`algebra/src/side_checks/`). It is part of the plan, so queries, captures, scenarios, refreshes and `WHY NOT` have it without knowing.
Whether PostgreSQL gets to the part is asked only after an error, in the second try that gates already had.

A list of 170 statements was run here and on PostgreSQL 15, each also as a capture. It has only doubtful shapes.

| Step | Miss an error | Newly fail where PostgreSQL answers |
|---|--:|--:|
| Checks only where every row is pulled | 22 | 0 |
| Also under a limit that is not reached, a search without a match, a total in a subquery, and the clock | 8 | 0 |

*Wrong guesses.* The second row had no false error, but the older golden scripts showed eleven. Eight were contradictions written with `NOT`, one a total in `FROM` that looked like a test, one an `IN` in `HAVING`,
and one a sort that a join had made needless. A search that finds a match may end before the row that fails, so its check is due only if nothing matches once failures are passed over.

## What a capture pays

Terms for 100,000 calls and 10 plans.

| The check | 0.5 | With it |
|---|--:|--:|
| `id / seconds`, which no class reaches | 30 | 30 |
| `seconds * rate` in integers, under `UPDATE plans SET rate` | 26 | 36 |
| `id / div`, under `UPDATE plans SET div`, counted as written | 30 | 100,032 |
| The same, with the dividend cut down to NULL, the least integer or 0 | 30 | 40 |

Any other failing function of a fixed and a changing value keeps a term for each fixed one.

A capture of 0.5 has no checks in its terms. Its rows are right, so at first it was not put in doubt. But it then [answered where its rerun fails](bugs/older_capture_answers_where_its_rerun_fails.md), so now it is.

## What a query pays

One more pass over what can fail, beneath the groups and sorts that cannot. A mean cannot. Under a `LIMIT` with no condition, the check reads no more rows than the limit. With a condition it reads them all, though the answer may stop early.

## The clock

`current_date` is bound as a literal, so `CASE WHEN current_date > … THEN 1 ELSE 1/0 END` lost its failing branch. To hold the clock in every plan would change the stored ones.
So a statement with a stable value is bound a second time with it held, only for the errors (`language/src/bind/stable.rs`).

## Correlated subqueries

PostgreSQL runs one anew for each outer row, so two things decide its errors: how much of it one run reads, and which rows ask. Our plan shows the first only before it is decorrelated, and the second only when the whole query is bound.
So the search runs twice. The first time, the outer columns are parameters, and so count as constants, as they do to PostgreSQL. What it finds waits in a join that nothing reads, and no stored plan changes.

Of 69 statements of this and three further kinds, 0.6 had missed an error in over half. It now misses none, and fails in none that PostgreSQL answers.

*Wrong guesses.* That the decorrelated query could be searched: a `LIMIT` has become a window by then, and a search a hash join, and both seem to read every row.
That a subquery is a partner like any other of the rows that ask: `9 IN (… WHERE s.k = o.k)` then checked only the rows with `o.k = 9`.
That a check which is joined to the answer always runs: the optimiser, the table executor and the gates over terms each had a way to drop it along with an empty answer.

## Recursions

Nearly every recursion can fail, since `n + 1` can. A check for each would double them all. But the answer computes a recursion whole unless a condition moves to its seed, so only then is there one.
Under a limit or a search there is none: the first try computes its checks in any case, and such a recursion need not end.

A step's whole parts were first to get their checks inside the step. That reads the last round twice, so the step would no longer go row by row, and would lose its partitions, its circuit and `sources()`.
A step that goes row by row sees each of the recursion's rows once. So it is searched as an ordinary plan over all of them, and its checks stand beside the whole query.

The rule was to derive "is computed whole" by one exhaustive match. `Search::input` is that match, and has lost its catch-all arm. What was missing were cases in it: a sort above a held check, a limit that only a failing row would fill, and a left join that PostgreSQL cannot leave out.
Three bounds dropped checks in silence. Two were meant for gates, which double with each subquery; a check's grow only with the square of the query, so they are now one bound that refuses.
