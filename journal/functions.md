# Functions in SQL

A tariff has a few rules that every query repeats. They have to be inlined, or a scenario could not reach the tables that they read.

## How the binder gets a definition

| Option | Why not, or why |
|---|---|
| It looks functions up, as it does tables | A capture is bound again from its text in a dozen places, on any node, and each would need the old definitions and their tables. |
| Replace each call by its body's text | Names would be captured, and overloads and casts need the arguments' types. |
| **Give each call its definition as a further argument** | It happens where views are written out. The text is then whole, and the binder does all that needs types or scopes. |

This adds to the rewriting of texts, which the project wants less of. It is one insertion for each call, and in return `stale`, refreshes, backups, renames of tables and the rights on them all work as they do for views.

The definitions are taken out again wherever a text is shown. The relaxed SQL of `WHY NOT` keeps them if a plain call would now be given others.
Casting each argument would have kept it portable, but helps only against a later overload, and not after `OR REPLACE` or `DROP`.

## Entries

Each overload is an entry, named with its types. Its definition is kept as a view's query is, with bindings unless the body is a string. PostgreSQL records no dependencies for those, and scripts rely on dropping and remaking the table below one.

Only the binder knows which overload a call means. So a view depends on all that could take its number of arguments, also in its questions.

A named scenario records the same overloads, but by their types and not by their ids. It keeps nothing from being dropped, and scripts drop a function and make it again.
It fails while any of them is gone, since the call could otherwise fall to another without a word.

A ring of calls is found as it is written out: a definition inside itself has no body, and is refused only if the binder chooses it. One overload may thus call another.

## Errors

PostgreSQL computes all arguments of a function that it does not inline. So the arguments that can fail are computed if the function is `STRICT` or has a query, even where the body does not need them.

## Rights

A function runs with its caller's. A table that a body reads is checked even if a view in the same statement lends it, or the function would be a way to its hidden rows.
