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

Five million events with five properties each, on one node with 4 quiet cores. **Ours is a development build**, with its checks and little optimisation; a release build has not been timed.

| Statement | Time |
|---|--:|
| `sum((properties ->> 'quantity')::numeric)` | 669 ms |
| The same in DuckDB 2.0.1, on its `JSON` in memory | 294 ms |
| A scenario on a rate, with the quantity as a column | 17 to 37 ms |
| The same, with the quantity as a property | 19 to 41 ms |
| Those two, where the events' key of the join may change too | 284 to 701 ms, and 941 to 2,326 ms |

The target for the first is twice DuckDB's time, so it is not yet shown to be met. The cause of the last line was not traced. The guess is that the cast, which may fail, stays above the join and so is made in each scenario.

## PostgreSQL's own tests

Version 15's regression files were run statement by statement on both servers. Those that set options, explain, or make indexes were left out.

| File | Same rows or error code | Refused | Both fail, with other codes | Other rows | Accepted wrongly |
|---|--:|--:|--:|--:|--:|
| `json` | 239 | 166 | 44 | 1 | 0 |
| `jsonb` | 645 | 279 | 56 | 26 | 0 |
| `arrays` | 230 | 145 | 38 | 23 | 0 |

- **Refused, or failing otherwise:** `json_populate_record` and composite types (about 100 in each JSON file), `jsonpath` (79), text search (36 in each), assignment to a subscript, `VARIADIC`, arrays of several dimensions or another
  first place, arrays of rows and of the catalog's types, infinite dates, sets of several columns in a select list, and statements on tables that one of those would have made. Assignment to a subscript and `VARIADIC` get a syntax error.
- **Other rows:** one `json_object_agg` without an order. Of the other 49, the 24 that were read show a table whose earlier write was refused.

## Checks

- `exact/tests/it/nested.rs` holds each call to PostgreSQL by its value, each kernel to its definition, and the order of the codes to `rank()`.
- `--nested` makes the fuzzer draw both types. Seeds 9000 to 9039, with `--with-changes` on three nodes, gave 2,648 scenarios and no difference. No longer campaign has been run.
- Of 49 ways of saving one file of JSON lines, 31 gave the same rows and 11 an error with its cause. The other seven changed a value, which was loaded as it was written.

## Left open

Under a join that `WHY NOT` has made an outer one, a whole row such as `to_jsonb(orders)` is an object of nulls where PostgreSQL's relaxed query has NULL.
