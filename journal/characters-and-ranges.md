# `character(n)`, ranges, and the aggregates of pairs

Billing schemas keep a currency in a `char(3)` and a price's validity in a `daterange`. Without the types, such a table could not even be made.

## `character`

`N'…'` and a driver's parameters already came as `character`. They were texts, and the binder followed them through choices and unions, to refuse a value whose spaces might matter.
It [refused some that did not](bugs/character_refuses_spaces_that_do_not_matter.md).

| Option | Outcome |
|---|---|
| A text with its spaces, and a mark in the binder | Not built. It is what we had: each comparison, key and sort has to know the mark. |
| One type, with the spaces [hidden](json-and-arrays.md) after the text | Not built alone. All its values would have synonyms, so a column of it could be no distribution key, and each group would carry a `min`. |
| **The length in the type, as a decimal has its scale; hidden spaces only where lengths are mixed** | Chosen. A `char(3)` is held as the text that it casts to, so the cast is free, and keys, hashes and bounds are those of a text. |

To compare two strings of different types is to cast both to `text`. What is left in the binder is that PostgreSQL trims a `varchar` beside a `character`, and we have one type for `varchar` and `text`.
JDBC sends every string as a `varchar`, and reads a `char(3)` back with its spaces, so a parameter now says if it is one.

Four places cast a value to `text` to tell its spellings apart, which for a `character` drops just the difference. They now share `Expr::spelling`.

## Ranges

| Option | Outcome |
|---|---|
| The binder turns `x <@ numrange(a, b)` into comparisons | Not built. It would have kernels and the joins by bands, but no column, result or intersection could be a range. |
| **A type in the code of arrays** | Chosen. Nothing outside `exact` had to change. |

A bound is held as a cut, just before or just after a value. `[3` and `3)` are then the same bytes, and every operator is a comparison or two of cuts, with no case for brackets.
No function has a kernel, and a join on `@>` has no key. `OVERLAPS` takes no range, so it is comparisons.

## `corr` and `regr_…`

PostgreSQL adds floats, in an order that depends on its plan. A capture refuses such sums. These aggregates are instead made from six exact sums, with one last division in floats, so they fold like any sum and are the same each time.
They can differ from PostgreSQL's in the last digits, as two of its own runs can. `variance` of floats could be had in the same way, and is still refused.

## Checks

PostgreSQL 15's regression files, run as [for JSON](json-and-arrays.md#postgresqls-own-tests):

| File | Same rows or error code | Refused | Both fail, with other codes | Other rows |
|---|--:|--:|--:|--:|
| `char` | 20 | 9, all of the type `"char"` | 0 | 0 |
| `rangetypes` | 222 | 99: multiranges, users' types, polymorphic functions, `infinity`, operators called by their functions' names | 15 | 0 |
| `insert_conflict` | 74 | 73: partitions, inheritance, triggers, writable views | 34, mostly since indexes were left out | 2, after a refused write through a view |

35 further statements in the shapes of billing code were written without a look at what we take. 19 failed before this work. They brought `format`, `to_char` of numbers, `trim_scale` and `num_nonnulls`.
Four are still refused: `TZ` in `to_char`, `stddev` of floats, a `WITH` before an `INSERT`, and a write inside a `WITH`. Four others were dropped from the list, and are refused too: two with `jsonpath`, `CYCLE`, and `range_agg`.

`to_char` of numbers gave PostgreSQL's text for all 4,020 random pairs of a pattern and a number that it took, of 6,000. It refuses the rest, which have a comma at an end.

A `varchar` that refers to a `character` key is not trimmed, so one with a trailing space gets `23503` where PostgreSQL takes it.
