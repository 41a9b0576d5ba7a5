# Columns as stored

## The problem

A view is kept as text. Its tables have bindings, which bring their columns back. A question or a call of `what_if()` in its `FROM` had none,
though its columns move when a capture is replaced or a `COMPARE` finds other keys. A list of names then showed the cost as the revenue.

Three fixes guessed from the tokens whether a view goes by place, and refused it if so. Each missed spellings (`answer()`, `$$`, `TABLE`, a join's alias)
and refused sound views (any `*`, or `WHERE (`). The same guess decided whether a view survives the loss of a lake's column.

## What was weighed

| Option | Why not, or why |
|---|---|
| Guess from the syntax tree | It is still a list of the constructs that go by place, and still refuses where a right answer exists. |
| Wrap the call in `(SELECT a, b FROM …)`, as a table is | A column that is gone would break the views that never read it, and two columns of one name cannot be selected. |
| Store the bound plan | A question is run by itself, under the scenario around it, and captures keep the written-out text. |
| **Record each item's columns, and have the binder show just those** | Chosen. |

The record travels in the written-out text (`language/src/as_stored.rs`), so it reaches the binder through other views, named scenarios and nested questions.
The plan is that of the bare item. A lost column is scanned as one that [an old version lacks](columns-of-today.md), and is an error only if pruning keeps it.

A column that has another type is not refused. A view over a capture already follows its types, and refusing would take that away.

## What went wrong on the way

- `COMPARE STEPWISE` prints its statements, and printed the record with them. `random_questions` found that.
- The migration first described an old view's question with the names of today, and not with those that it meant.
- A union's column broke ties though one branch had lost it. `random_views` found that.

## Earlier formats

Their views and scenarios get the columns that the earlier program would give their questions at the upgrade (`migrate/src/calls.rs`). That takes the binder, so the node hands the migration
a way to describe, in which a `COMPARE` finds its keys by the rule of that format (`KeyRule`).

They first got the columns of today, and words in their text told whether those might have moved. That missed a capture with a namesake, and refused any list of names beside any `DISTINCT`.
The text now counts only if the view's own columns show that something moved before the upgrade, or if a question of format 1 cannot be described.

## What it costs

Making a view describes each of its questions once more. Reading one no longer describes it twice, but parses its text once more.
A call that cannot be described when it is stored, as in a scenario that reads a capture which is yet to be made, goes by the columns of each use. So does one whose columns depend on the type of a sweep's input, an older one whose columns depend on the search path, and the statements inside a call's strings.
