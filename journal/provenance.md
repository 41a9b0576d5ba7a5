# What a capture stores

## The problem

The starting design names the parts (variables, terms, factorised conditions, levels, two evaluators) and not how to get
them for *any* query. Subqueries, outer joins and aggregates that feed aggregates all have to be exact, and a
representation with its own node types would have needed its own evaluator, merger and planner for the cluster.

## What we chose: a polynomial is a plan

A capture cuts the query's plan in two: term queries, which run now, and a residual, which waits for the scenario.
Both are ordinary plans, so both executors and the stage planner take them as they are. The only new operator is `Vary`.

Three consequences decided it.

1. **Nothing is refused for its shape.** Where no rule moves a live operator up or folds rows, the cut is simply lower
   in the plan. At worst the terms are the tables' rows and the residual is the query.
2. **Levels are the same rewrite again.** A residual is a query, so cutting it with fewer live classes gives a coarser
   level, *defined over the finer level's terms*. The tables are read once for all levels.
3. **The factorised scan and the corrections come for free.** A coarser level's definition still holds its `Vary`s.
   Putting that definition in place of the stored terms gives the polynomial in Horner's form, and filtering it down to
   the changed variables gives the correction.

## Options that were weighed on paper and not built

| Option | Why not |
|---|---|
| Number the variables, and have terms point at numbers | The numbers must agree across shards before levels can be merged, which is a cluster-wide dictionary at capture. Naming a variable by its captured values needs no agreement; each segment's dictionary codes give the narrow layout anyway. |
| Scenarios as functions inside expressions | Composing *n* statements by substitution copies the earlier ones two or three times each. As operators, each statement is one `Extend`. |
| A scoped table as the union of rows in and out of scope | It doubles the term queries for each scoped table. A flag in the variable, with the `BY` columns blanked outside the scope, folds nearly as well in one pass. |
| Joining inserted rows in by linearity, `Q(T ∪ Δ) = Q(T) ∪ Q(Δ)` | It needs the other tables' unjoined rows anyway. A table with `INSERT` is instead joined at evaluation in the finest level, and coarser levels join it in advance. |

## Terms that need not be stored

Three rewrites came from asking why a slow scenario read so many terms, and not how to read them faster.

| Rewrite | Scenario | Terms before | After | Back to back, ms |
|---|---|---|---|---|
| `DISTINCT` aggregates are folded apart from the others (3158ebd) | `rated.raise_prices` | 552,430 | 28,216 | 9.1 → 1.1 |
| | `rated.new_family` | 902,446 | 101,214 | 12.0 → 2.0 |
| | `rated.retire_plans` | 7,740 | 28,216 | 0.6 → 1.1 |
| One side of a live join is confined to the other's keys (4457ed9) | TPC-H `q4.filters` | 6,058,216 | 286,904 | 53 → 2.8 |
| | `q21.values` | 8,071,502 | 362,000 | 255 → 8.8 |
| A side level keeps the parameters that add no terms (36f5474) | `lanes.fuel_and_no_overnight` | 6,006,232 | 18 | 211 → 0.7 |

The first matters more than its milliseconds: those levels are now small enough to merge, so one node answers where all
did. It is made from the finest level and not in its place, because two copies of the query would read the tables twice.
`retire_plans` lost its own level, which is no longer four times smaller than the one that can serve.

Confining is decided by estimates, which the fuzzer's small tables seldom move. So it was also run, for 2,500 cases, on a
build that confines wherever it may. It found no difference.

The first version of the third counted a class and its free parameter as a pair, and pairs are kept only if they can be
merged. On a large cluster that would have cost the class its level. Its test caught that (dc806dd).

## What exactness cost

- **Errors are part of the answer.** Computing `x / y` at capture for a row that a live condition hides would fail a
  capture that PostgreSQL runs. Never hoisting what can fail would stop most integer arithmetic from folding. So the cut
  is bold first, and is made again cautiously only if the term query really fails.
- **Integer overflow does not distribute.** `sum(seconds * cents)` fails in PostgreSQL if one row overflows. The terms keep
  the least and greatest `seconds`, and the residual evaluates the product at both. The same two coefficients answer
  `max(seconds * rate)` for any sign of the rate, so `max` does not put `seconds` into the key.
- **Statements fail on rows that the query never sees.** Each table's variables are therefore stored by themselves too.
  Range analysis spares most scenarios from reading them.
- **Subtraction cannot see a group vanish.** Carrying a count of non-NULL rows beside each sum would tax every scenario.
  A correction instead gives up when a corrected sum is exactly zero, and the full scan answers.
