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

A second look found a way round the types: the binder can refuse a column where it is named (`Shown::if_named`). But the flags decide one more thing. After `DROP levy; RENAME next_levy TO levy` and a refresh, a scenario's `levy` goes along with the capture,
and its `next_levy` leads to the same column by its id. Either alone is right, and both together are an error. The flags tell which one gets the column. Without them the binder would have to know of pairs of names, in `SET` lists too.
A wrong flag can only refuse, so they stay, with `columns_written` and `has_star`.

## Former names in what is typed

At first today's name was only the default, and the former one was kept where a search for words found it. [An alias](bugs/alias_gives_a_typed_whole_row_a_columns_former_name.md) fooled that.

| Option | Verdict |
|---|---|
| Bind with today's names, and again with a former one after `42703` | A former name in a subquery would silently go to an outer column. |
| A map from each scanned column to its former name | A `WITH` copies its columns and a union makes new ones, so `SELECT pay FROM (TABLE staff) s` would work only sometimes. |
| **Former names beside a scope's columns, which a `*` hands on** | Chosen. `columns_written` for statements and `words_if_it_takes` are gone. |

The plan had them in `Shown`. They are in the table's column instead, since `SET` and an `INSERT`'s list look there. A name in doubt needed no rule of its own: it is one column's name and another's former one, and so ambiguous.
One look at words stays, and can only refuse: where a newer column has taken a former name, a scenario that writes both names probably means the newer one. We had deleted it, and a golden script showed the wrong answer.

A plain typed `UPDATE` still has a whole row without the columns that are newer than the capture. We first meant to fail there, as a `*` does. But `to_jsonb(p) ->> currency` would then stop working after any `ADD COLUMN`,
and the row that it gets is the pinned version's own.

## A view's own whole row

PostgreSQL expands a view's `*` once, and its whole row at each reading. That needs a subquery whose row has other columns than its `*`, which plain SQL lacks. The plan was a flag on `Shown`, but a view's table is written out as text, and a capture keeps that text.
So the mark is in the text: an alias, which survives printing. The binder reports the table as taken whole, so `PURGE` narrows it as any other, and a grantee's capture gains nothing.

Two things followed. A schedule compares a capture with today's views, and would have stopped at each `ADD COLUMN`; those rows are now narrowed for the comparison.
And `relaxed_sql` must run on PostgreSQL, so there the subquery gives the row as one more column of JSON, and each `*` is spelt out.

Two rare forms are refused where PostgreSQL answers. A view that takes a whole row after `GROUP BY` a primary key and all other columns fails once a column is added, since a key decides no column here.
And `WHY NOT` cannot write its SQL for a view whose whole row has lost a column by `CASCADE`.

A capture that 0.6 made over such a view after its table was altered has the old keys, as 0.6's manual said. Its text cannot be told from one that a purge has narrowed, so it is not put in doubt.
