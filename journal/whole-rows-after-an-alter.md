# Whole rows after an `ALTER`

## The problem

A stored text records the columns of each relation that it names, each with `is_used`: whether its word or a `*` is in the text. Once a table was altered, the text was shown only the used columns, and the others were
[left out](bugs/stored_whole_row_is_garbled_by_a_new_column.md) or [given inner names](bugs/named_scenario_sees_a_row_under_inner_names.md). `to_jsonb(t)` uses every column and spells none.
A typed scenario had the mirror image: a captured column [kept its former name](bugs/typed_whole_row_has_a_columns_former_name.md) unless its new one was in the text.

## The options

| Option | Verdict |
|---|---|
| Teach the search for words about whole rows | One more guess, and the flags that 0.6 stored would be wrong for ever. |
| Ask [the binder's report](seals.md#the-report) when a text is stored | A scenario cannot always be bound then, and old texts would need a migration. |
| **Show the binder every column, and let the plan decide** | Chosen. It needs nothing new in the records. |

A stored text now sees all the columns that it had, in their order and under their names. One that is lost or in doubt is there too, with an error that is raised only if the plan needs it, as `bind/shown.rs` already arranged for older versions.
That deleted the subquery which spelt out a `*` for a stored scenario. A plain `UPDATE` ignored what is shown, and now heeds it for a stored name.

## What was planned, and is not done

The plan was to delete `is_used` and the searches for words altogether. They stay, but for a stored text they no longer decide what is seen. They decide only that a lost column which the text names is an error at once.
To leave that to the plan too needs each column's type in the record, since `lost + 1` cannot be bound without one, and old records have none.

A typed statement was to be shown today's columns, with former names that answer to a name but not to a `*`. It got less: today's name is now the default, and the former one is kept only where it is written.
A plain typed `UPDATE` still has a whole row without the columns that are newer than the capture. We first meant to fail there, as a `*` does. But `to_jsonb(p) ->> currency` would then stop working after any `ADD COLUMN`,
and the row that it gets is the pinned version's own.

A view's own whole row still has the columns of then, where PostgreSQL's has those of today. That needs a subquery whose row has other columns than its `*`, and `relaxed_sql` has no way to write one.
