# A question and its place

## The problem

A question in `FROM` is looked up by a name that spells out its text. A statement asked each such name once, before anything else, and kept the rows under it.
But one text gives other rows after other statements, at another point, and for another capture. So twins shared an answer that was right for one of them.

Five patches tried to keep twins apart, or to guess beforehand which captures a question served. Each left a form out: a spelling of `answer()`, a named scenario,
a capture that only a later statement read. Where no guess would do, the statement was refused.

## The rule

**A question in a statement is a subquery.** Each capture has a database of its own, and so have today's tables. The database that takes a statement in
asks that statement's questions, then and there (`capture/src/ask/database.rs`). It knows the capture and the earlier statements, so nothing is guessed.

- A place is a statement's identity (`StepId`) and the question's name in it. A named scenario's statements get new identities each time they are written out.
- Rows are kept by place, earlier statements, inputs and capture (`statement/src/questions.rs`). The questions inside one statement share what is kept. Large results are let go once their database has all its statements.
- A capture that a question reads sees other tables as they are today, as it does anywhere else.
- The question takes over the changes that the capture has made of its statements, and reads the captured types. The question's own have today's defaults and constraints.
- The run gives a question's order and declared types. It used to be described again for them.

## The options

| | |
|---|---|
| Tag each question's text with its place | That is what the patches did. A named scenario's text is shared, and one place can serve two captures. |
| List all pairs of place and capture beforehand, and ask those | It repeats the choice of statements that `needed_statements` makes, and the two had already drifted apart twice. |
| Resolve the whole tree once, and only bind at each place | What names mean to a capture depends on which statements are there, and those differ among the subsets of a `COMPARE`. Not tried. |
| Ask where it is read | Chosen. A question's names are looked up when it runs, in the statement's one snapshot. |

## How it is checked

`random_questions::a_statements_question_equals_a_subquery_whatever_is_beside_it` puts three scenarios with twin questions side by side, over three versions of a table.
Each must equal the same scenario with plain subqueries, asked alone.

## What it costs, and what remains

A question runs once for each capture that takes its statement in, even if they have the same versions. A sweep asks its points one by one if a statement reads `trace()` or `why_not()`.

An axis or a target is one query for all captures, so two versions of its table still get `42P09`. A question's own change to a column of another type today [is still refused](columns-of-today.md).
