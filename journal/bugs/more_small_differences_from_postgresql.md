# More rare requests have another outcome than in PostgreSQL

State: open
Class: wrong
Found by: a developer, and a tester of the fixes

**How it shows, and why.**

| Request | Here | Cause, and why it is open |
|---|---|---|
| `concat($1, 'b')` of a parameter of type `character` that ends in spaces | They are dropped, as wherever it is used. PostgreSQL keeps them here. Bind it as `text`. | It is trimmed as it arrives (`wire/parameters.rs`). `Argument::Character` is part of the format, and a node of an earlier version would compare an untrimmed one wrongly. It needs a new variant. |
| `oid::regclass` in a select list | The id, and not the name. Add `::text`. | The library has no such type, and the same value must compare with ids. |
| The default of `numeric(6,2) DEFAULT 3` in `pg_catalog` | `3.00`, where PostgreSQL shows `3`. | A default is stored as a value of its column's type, without its text. |
| A `SELECT` with neither columns nor `FROM` after `WITH …`, `AS` or `INSERT INTO t`, or on `pg_catalog` | `42601`. Write `SELECT 1`, or outside `pg_catalog` put it in parentheses. | It is found by its tokens, and there the word may be an alias. `pg_catalog` has another parser. |
| On `pg_catalog`, a correlated subquery with a `LIMIT`, or whose value uses the outer row | `0A000` | DataFusion cannot plan it. |
| On `pg_catalog`, a subquery that has several rows only for a row that the outer query drops | `21000` | DataFusion computes it for all keys before the join. To count in a second subquery would double the text at each level. |
| A portal between two fetches, for which only other nodes compute | Neither a cancel nor `statement_timeout` stops it before the next fetch. `pg_terminate_backend` does. | Only the session's node knows that it rests. This one is known from the code, and is not in the script. |

**What was tried.** Their commoner kin [were](regclass_as_text_is_a_number.md) [mended](catalog_queries_newly_refused.md). For these no fix was built.

**Test.** `bugs/open/wrong/more_small_differences_from_postgresql.py`.
