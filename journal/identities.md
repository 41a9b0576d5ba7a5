# Identities in place of names

## The problem

Views, captures and named scenarios were texts whose names were looked up at each use. After a rename, a swap or a reload a name could miss,
and a statement that matched nothing was passed over, so the mistake showed as a plausible baseline. By their titles, 25 mended bugs and 4 open ones were of this kind.
Each fix had added a piece of history: a table's former names and column renames, a capture's free names, a scenario's `meant`, `not_meant` and `versions_seen`.
The manual needed twelve lines for the result, and no answer could be predicted from them.

## The design

Every entry and every column of a table has an id. A stored text has a binding for each relation that it names: the id, and the names and ids of its columns.
Renames and drops write to nothing else. `tables/src/write_out.rs` gives the text the names of today. Where a scenario's table is no longer as it was, it writes a
*reference* instead, which each capture matches to its own tables (`matching.rs`), by the same two functions for tables and for columns.

## Options

Only the chosen one was built. The others were judged against the golden scripts and the documented workflows, and nothing was timed.

| Option | Why not |
|---|---|
| Store bound plans, as PostgreSQL does | A named scenario is bound anew for each capture, whose columns may lie otherwise. `WHY NOT` relaxes text. |
| Ids alone: any other id is an error | Each nightly reload would break every analyst's scenario until its owner refreshed it, though `REFRESH CAPTURE` has just said which table takes the place. |
| Fall back on the name once a changed table is dropped | It needs no step after a reload. But the scenario then applies to a table that it has no record of, and stops without a word when that one is swapped in turn. That is the old family again. |
| `REFRESH CAPTURE` rebinds the scenarios too | It writes to what others own, and breaks those scenarios for captures that are not yet refreshed. |
| **Ids, and a refreshed capture notes the meanings that it has superseded** | Chosen. Only ids that some stored text has are kept, so the list does not grow with the reloads. |

A relation that is only read does fall back on its name once it is dropped: no change can miss there, and the manual promised it for views.
While the old one lives beside a namesake, a named scenario gets an error, since to follow the id would price by last month's sheet.

## What it costs

- After a reload, a scenario needs `REFRESH SCENARIO` before it can change the new table itself, or a capture that was first made after the reload.
- A binding tells the columns that its text uses by the text's identifiers, and by `*`, `NATURAL` and lists by position. It knows of qualifiers and plain subqueries, and elsewhere takes another table's column for a use.
  Without the subqueries, 24 of the model's first 600 histories had a needless error.
  That can only refuse more. The binder could tell exactly, but a scenario with the inputs of a sweep cannot be bound when it is stored.
- A scenario with a reference is parsed more often than one without. A table that has ever lost a column always gets one.
- It was expected to delete more than it added. It adds about 380 lines on balance, and 290 of migration: the rules have no history left, but views, purges and inserts now follow what they used to refuse or miss.
- A reference's name can show in a message, as in `whatif.plans of autumn #0/6`.

## Wrong guesses

A reader of the first rules found these before any code ran.

- An `INSERT` without a list was to fill the columns as captured. After `DROP COLUMN` that puts a value in the wrong one, as the earlier version did. A stored one now gets its list, and a typed one is refused.
- A scenario that had gone along with a capture turned back without a word if the names were swapped back.
- Two tables that one scenario told apart could land on one captured table, once that was dropped.

The first build had two more. It counted every identifier of a text as a use of each table's column of that name, which refused a purge after
another table's `name` was dropped. And a purge kept a view's old query after `ALTER COLUMN … USING` had changed the units under it; that is still refused.

## The migration

`migrate/src/identities.rs` binds each name to what the old rules gave, and derives the ids from hashes. A name that those rules could take for either of two is marked, and its view or scenario gets `55000` until it is made again.
Of 2,284 questions on 60 random histories that 0.2.3 had stored, 2,113 kept their answer, 91 stayed refused, 19 gained an answer and 61 became errors. None changed its answer. In the first build four did.
