# JSON and arrays

**The problem.** Events keep their quantities in JSON, and accounts their options in lists. Both have to work wherever a value goes: in keys, segments of terms, shuffles, spills and both executors.
And neither compares as its text does: `{"n": 1.0}` equals `{"n": 1.00}`, `{10}` is after `{9}`, and each must still show its own digits.

## How a value is held

| Option | Outcome |
|---|---|
| PostgreSQL's text, and a second key for sorting | Not built. Every `->>` would parse, and every sort, join and bound would need the key. |
| A new kind of `Value`, and Arrow's lists and structs | Not built. Each of some hundred places that match on a value or an array would need a case, and JSON has no fixed struct. |
| A code that sorts, with the spelling as a suffix | Not built. A part of a value would have to be put together from two places. |
| **A code that sorts, with each spelling hidden beside its number** | Chosen. It is a text to everything outside `exact`, a part of a value is a slice, and dropping the hidden bytes gives the canonical form that [equal values](equal-values.md) already have. |

`json` is its text, as in PostgreSQL. The binder's arrays of text and `pg_catalog`'s own are gone: both are now this type. Only stored captures still have the older form of an array parameter.

## No new operator

`unnest` and `jsonb_each` are a series of places, and a column that picks the part at each. `array_agg` and `jsonb_agg` are `string_agg` over pieces.
So captures, scenarios, refreshes and `WHY NOT` took them unchanged.

**A wrong guess** was that the series' rows could share their array for nothing. Between steps a batch is cut down by the length of its values, so an array of 200,000 numbers was split anew for every few rows, and `unnest` did not end in two minutes.
The table executor now picks the parts in the series' own step: 0.46 s in a development build. The term executor has no such step, and was not measured with arrays of that size.
The same trial found [an older bug](bugs/string_agg_of_large_groups_fills_memory.md).

## Speed

Five million events with five properties each, on one quiet core, in an optimised build. Medians of seven runs:

| `sum((properties ->> 'quantity')::numeric)` | Median | Range |
|---|--:|--:|
| Ours | 657 ms | 630 to 698 |
| Ours again, beside two other timings | 720 ms | 682 to 833 |
| DuckDB 2.0.1 with one thread, on its `JSON` in memory | 627 ms | 542 to 891 |

The target was twice DuckDB's time. An earlier figure of 2.3 times was of a development build.

A scenario on a property was slower than on a column if the events' key of the join might change. **The guess was wrong** that the cast, which may fail, stayed above the join.
A line without `BY` lets a scenario pick rows by any column, so the terms hold the documents, and a piece that reads only what is held anyway was not computed in advance. One that picks from a document or an array now is.
The first such scenario took 1,740 ms against 65 on a column. It now takes 202 against 117, in a development build; on two million events, with seven different scenarios, the medians are 114 and 107 ms.

## PostgreSQL's own tests

Version 15's regression files were run statement by statement on both servers. Those that set options, explain, copy, make indexes or end transactions were left out.

| File | Same rows or error code | Refused | Both fail, with other codes | Other rows | Accepted wrongly |
|---|--:|--:|--:|--:|--:|
| `json` | 237 | 166 | 44 | 1 | 0 |
| `jsonb` | 642 | 279 | 56 | 26 | 0 |
| `arrays` | 229 | 145 | 38 | 23 | 0 |

- **Refused, or failing otherwise:** `json_populate_record` and composite types (about 100 in each JSON file), `jsonpath` (79), text search (36 in each), assignment to a subscript, `VARIADIC`, arrays of several dimensions or another
  first place, arrays of rows and of the catalog's types, infinite dates, sets of several columns in a select list, and statements on tables that one of those would have made. Assignment to a subscript and `VARIADIC` get a syntax error.
- **Other rows:** one `json_object_agg` without an order. The other 49 all read a table whose earlier write was refused.

## Checks

- `exact/tests/it/nested.rs` holds each call to PostgreSQL by its value, each kernel to its definition, and the order of the codes to `rank()`.
- `--nested` makes the fuzzer draw both types. Seeds 9000 to 9039, with `--with-changes` on three nodes, gave 2,648 scenarios and no difference.
- Seeds 28000 to 28099 with `--functions --recursive --with-changes` too gave 6,429 scenarios. One case differed: over an empty table, PostgreSQL's plan fails in a lateral `jsonb_object_keys` of a constant, and we give no rows. It is [a lead](leads.md).
- Of 56 ways of saving one file of JSON lines, 36 gave the same rows and 11 an error with its cause. The other nine changed a value or left no line, and were loaded as they were written.
