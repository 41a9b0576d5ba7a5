# A call means one function

## The problem

In 0.6 three places each decided a part of what a call means, and none knew its arguments' types but the last:

- the search path chose a schema, by the name alone;
- a stored text recorded one list of all functions that any of its calls could take by their counts of arguments;
- the binder chose among those at each reading, by a score of its own.

So `fee(1)` missed a better function in a later schema, a view went over to an overload that gained a default, and `DROP FUNCTION … CASCADE` dropped views that never called the function.

## The design

Only the binder chooses, by PostgreSQL's algorithm (`language/src/bind/overloads.rs`). A text that is stored is bound once more, as a *trial*, and records each call's function (`tables/src/callees.rs`). It depends on those alone.

## Where the first plan changed

- **The binder was to report each choice by its position.** But a question is parsed again from its own text, a scenario's statements from theirs, and each has a binder of its own, so no position leads back. In a trial the candidates are
  numbered in the text, and the numbers reach any binder. That also settles calls in questions, which the plan had given up.
- **A trial gives stubs, and not definitions.** A stub has the heading and gives NULL. So it needs no rights and no tables, and a broken overload cannot stop it.
- **The search path's test for a function was to be deleted, and the path handed to whoever writes calls out.** Then every stored text, string and capture would need to know which path its bare names have. Instead the path writes all
  its schemas that have the name into the call, as `a.b.fee(1)`. That passes through all that exists. A view, a function and a scenario get the chosen schema after their trial, and `relaxed_sql` when it is written.
  A capture's definition and a body in a string keep the list, and so choose again at a refresh or a call, as PostgreSQL would.
- **Headings were to carry their schemas.** A function's heading is stored with it, and its rank depends on the caller's path. So the ranks are a further argument before the definitions. Texts of 0.6 have none, and keep the old score:
  a call that became ambiguous would block a `PURGE`.
- **The migration was to settle the calls of 0.6.** At first it did not: that would bind every view, to change nothing that anybody sees until a function is dropped or gains a default. So those two statements settled the texts that depend on the function.
  That was wrong. Scenarios and defaults [depend on nothing](bugs/texts_of_0_6_go_over_to_a_later_overload.md), and any `CREATE FUNCTION` could take their calls. Now the migration does it, in two passes, since a view can be bound only once those below it have their candidates.
  The old filters left `tables` for `migrate`. A scenario of 0.6 keeps all its candidates, as it did.
- **A stored call was to be given one definition.** A scenario keeps no column from being retyped, so [that failed](bugs/scenario_fails_once_its_column_is_widened_to_another_overload.md) where 0.6 answered. There a call keeps the overloads of its time too.
- **A capture was to keep all definitions.** It then [pinned the tables of those that it never calls](bugs/hidden_function_of_a_later_schema_stops_a_capture.md). To cut them all would block a `PURGE` after a retyping, so only those go that read a relation.
- **Only the choice among overloads was to keep an old rule.** Three forms that 0.6 took [no longer bound](bugs/upgrade_breaks_a_function_whose_parameter_has_its_tables_name.md). To take them everywhere was the least code, but the tests beside PostgreSQL rightly demand its errors for what is typed.
- **Functions by identity, or by id?** A view follows the id, so another session's temporary view fails once its function is gone. A scenario keeps nothing from being dropped, and goes by the identity.

## What is left

- A call in a question of a text that has a `$` keeps all its candidates: a sweep's input may have other types at points that are not described. `CASCADE` refuses to guess among them.
- `relaxed_sql` whose calls cannot be plain carries their definitions, which PostgreSQL cannot run. The plan was to write the body in the call's place, as a subquery over the arguments. That is not built: an argument may be an aggregate
  or a window, and a call may be a grouping key, and none of those survives being moved into a subquery.
- A function with a built-in's name is [refused](bugs/function_with_a_built_ins_name_is_never_called.md).

## What it costs

Nothing for a statement without calls, or for a call with one candidate. A stored call with overloads is now cheaper to read, since it is given one definition.
