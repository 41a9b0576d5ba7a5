# A pinned table, read with the columns of today

## The problem

What a user types has today's columns, and a capture has those of an earlier version. We guessed from a statement's words whether it went by places,
and which columns it might read. Three patches later, testers still found a join's aliases and an added column that gave wrong answers, and sweeps that were refused for nothing.

## The options

| | |
|---|---|
| More guesses | Each new form of SQL needs another, in two places. |
| Refuse after any `ALTER TABLE` | It breaks the promise that a capture answers the same. |
| Let the binder decide | Chosen. |

`Relations::shown` gives a scan all of today's columns, each with its place in the pinned version or with an error. Names and places then resolve as on the table itself.
The finished plan is pruned, and a column's error is raised only if the column is still read (`language/src/bind/shown.rs`).

## What remains

- An `INSERT` can fill a newer column only with that column's own values, as `INSERT INTO t SELECT * FROM t` does.
- A question's own change to a column whose type is another today is refused.
- Which of a renamed column's two names a statement means is still told by its words.
