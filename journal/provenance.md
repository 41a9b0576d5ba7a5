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
