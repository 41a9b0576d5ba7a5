# Seals, and the binder's report

## The problem

A view is written out: its query takes the place of its name, and the binder sees only tables. Three holes of 0.6 came from what that text could see, or from guesses about it.

- [An outer column replaced a view's whole row](bugs/outer_column_replaces_a_views_whole_row.md), since the view had become an ordinary subquery.
- [A string became SQL](bugs/string_in_a_view_becomes_sql.md), since it was put between tags that it could contain.
- [`PURGE` gave a whole row a later column](bugs/purge_adds_a_later_column_to_a_captured_row.md), since a search for `*` decided which tables to narrow.

The rule that we want is that only the binder decides what a name means, with nothing around its definition in sight.

## The options

| Option | Verdict |
|---|---|
| Store resolved trees | The binder goes straight from syntax to plans, so this needs a new tree and a printer. |
| Have the binder expand views | The right end, but too large. A question's name is its text, and `WHY NOT` edits one text by positions. |
| Write `s.*` for a whole row when a view is stored | Needs the binder to rewrite texts, misses the views of 0.6, and has no form for a function of one column. |
| Seal only the views that may need it | That is one more search for words. |
| **Keep the text, and seal every view in it** | Chosen. Captures, backups and positions in errors keep their forms. |

The seal is a comment after the view's parenthesis. The tokenizer turns it into a mark on the `line` of the query's first token, which we had no use for. `sqlparser` orders spans by
line only in `Spanned::span`, which we never call. A printed tree has no seal, so relaxed SQL writes a sealed row as `s.*`.

## Where the plan was wrong

- **A seal was to hide outer `WITH` queries too,** and "a forged seal only hides names". But a name that is hidden passes to the table of that name. The parser has by then taken it for the `WITH` query's, so no right was
  asked for, and another view in the statement may have brought that table into the binder's reach. Hiding would have opened a hole. It is also needless, since a view's tables are written with their schemas.
- **`s.*` is not enough for relaxed SQL.** PostgreSQL spreads it out inside `ROW(…)`, so there it is `to_json(s.*)`. And a function of one column is written as `e.value`.
- **Comparing texts without seals was not the only trap for old captures.** An incremental refresh kept the operators of `WHY NOT`, which are known by positions that seals move. That was [a bug already](bugs/refresh_leaves_why_not_with_old_positions.md).
- **Seals were to need no migration.** An old capture keeps its text, which has none, and so binds as wrongly as before. The report tells whether an outer column took a row's name in it, and the capture is then in doubt.
  That also doubts a capture over views whose own words do so on purpose. We found no way to tell the two apart in the stored text.
- `levels/renewal.rs` and `date_style.rs` needed no change. The first compares two texts across one refresh, and at worst makes a level again on demand.

## The report

The binder can be asked what a capture's query takes from each table: the columns that it names, and whether a `*`, `NATURAL`, an alias's list or a whole row takes the rest.

It was first meant to follow columns. But in `SELECT * FROM t JOIN u USING (k)`, a `u` that has only `k` gives the `*` no column at all, and would have leaked its next one. So each relation in a scope
knows the stored tables beneath it, through the alias of a join too.

The query is bound over the columns that were pinned. Over those of today, a dropped column's name could pass to an outer query, and count as unused. The types are today's, so that a listing need not decode the capture.
A dropped column counts as a text. If that makes binding fail, every altered table is narrowed to all its pinned columns.

A whole row in a function's quoted body takes a new column at once, so the capture is `stale`, and its schedule stops with a reason. The test of schedules first expected it to go on. A `*` there has always stopped it, and `PURGE` keeps the old columns.

Narrowing always would be simpler. It was not chosen because each new column would then wrap every table in one more subquery, which `relaxed_sql` shows.

## A `CHECK` of a whole row

It is refused. A right answer has to bind it again at every `ADD`, `RENAME` and `DROP COLUMN` and at a rename of the table, must not drop it with a column, and must allow for stored rows that then break it,
as PostgreSQL does. Everything that checks a scenario presumes that stored rows keep their constraints. That is dear for a form that can be written with the columns' names.

## Costs

A statement without views is unchanged but for one pass over its tokens. The report is made only for a capture whose tables have other columns than it pinned.
