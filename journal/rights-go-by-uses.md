# Rights go by uses

## The problem

Views, functions and named scenarios are written out into a statement's text before it is bound. Rights have to be checked before that too, since the binder folds constants and quotes them in its errors.
In 0.6 three things tried to tell afterwards what had gone into the text:

- a list of entries, which some paths of the writer filled and others did not, and which `REFRESH` threw away;
- a loop over the views that a question names;
- a second walk over the views' recorded inputs, which knew nothing of functions, and gave a set of *names* that were lent.

Six holes and two refusals came from their disagreeing with the writer. The set of names was wrong in itself: once one view had lent a table, any other way to that table was free.

## The options

| Option | Verdict |
|---|---|
| Mend each list | Each earlier hole was mended so, and the next path was forgotten. |
| Store resolved trees, with rights on their nodes | The binder goes straight from syntax to plans, so this needs a new tree and a printer. Bodies in strings and scenarios are bound late anyway. |
| Hand the binder the definitions, and let it ask for rights | The right end, and too large: about 70 callers expect views to be gone, a question's name is its text, and `WHY NOT` edits one text by positions. |
| **Keep the written-out text, and have the writer note each use** | Chosen. Nothing stored changes its form. |

## The design

The writer notes a *use* at the two places where it expands anything, with the use whose definition it is in, and whether it is in a scenario or a question (`tables/src/uses.rs`).
Every way of writing out returns the uses with the text, in a type that must be used. One function judges them (`statement/src/uses.rs`): for running, for describing, for `REFRESH` and for `ALLOW (SCENARIO …)`.

The old closed rule stays behind that: all that a statement has looked up needs `SELECT`. A name is let off only if the text that is bound mentions it exactly as often as it was lent or blindly written.
So a path that forgot to note a table would refuse, and not leak. No mark in a text grants anything, since users can type any.

## Where the first plan was wrong

- **"Within a temporary or a varied view" is not inherited.** The plan made everything below such a view the asker's. But a temporary view over a granted view has always worked, and shows nothing that she could not read
  by naming the granted one. Only functions, scenarios and questions reach all the way down.
- **The parser's `is_in_scenario` was also set for an `INSERT`, an `UPDATE` and a `MERGE` in earnest.** Taken for "is asked", it would have stopped views from lending to writes. Nothing read it there, and it now means what it says.
- **The statement's own tables are no uses.** To note them would have made `CREATE SCENARIO` ask for rights on its tables just if it calls a function. The closed rule has them.
- **A heading alone is not enough for a forbidden overload.** The binder must give the right error if it picks one, so the heading carries the code, message and hint. Only errors of rights and names are taken, so typing one forges no `40003`.
- **Withholding can hide exponential work.** The limit of 1 MiB counts text that stays. Overloads that call overloads, and each fail late, would leave little. So an overload is given up at its first forbidden use,
  a passed limit is never withheld, and the definitions that were read are counted too.
- **"Any call counts as a read" is too dear for `INSERT`.** It would write a synced file for each row of a batch that calls a function of its arguments. The run of inserts ends only once a subquery has turned up.
  For portals the simple rule stays.
- **Checking an entry's kind cannot be done where the search path is asked,** which does no I/O. It is done where the path settles contested names, and the statement is resolved again if that changes anything.
- **`REFRESH` for "the caller and the owner" left out a capture whose owner is dropped.** Its grantees answer then, as they do for its tables.
- **The plan had nothing on names that go free.** See [the page](bugs/analysts_capture_stands_in_for_a_functions_table.md).

## How it is tested

`random_rights.rs` draws ten tables, views and functions over each other, and random grants. One test holds eleven forms of statement, a description and a `REFRESH` to a model of the manual's rules, in both directions.
That is stronger than "adding a view never gets a statement allowed", which was the first plan, and which a product that refuses everything would pass. The other holds grants, revocations, owners and overloads to PostgreSQL. Both fail on 0.6 at their first seed.

That every relation in the binder's report has a use is asserted at each `REFRESH` of a debug build, which the first test draws. The report has no functions: one is bound only from a definition in the text, and the writer notes it as it writes that.

## What it costs

A statement without views, functions or named scenarios does nothing more. One to which something is lent, or which writes blindly with a query, is parsed once more; the second walk over the views is gone.

We stay stricter than PostgreSQL in two ways: a view inside a function lends nothing, and a function's caller needs `USAGE` on the schemas of all that it uses. We are laxer in one: a reader's own right serves where a view's owner has lost his.
