# A `character` parameter, a `regclass` and a default were shown otherwise than in PostgreSQL

State: mended
Class: wrong
Found by: a developer, and a tester of the fixes

| How it showed | Cause | Fix |
|---|---|---|
| `concat($1, 'b')`, `$1 LIKE 'a'` and `SELECT $1` lost the trailing spaces of a `character`. | It was trimmed as it arrived. | The binder trims it, but not in those places (`bind/padding.rs`). |
| `oid::regclass` in a select list gave the id. | The library drops the cast. | Where it is selected or made text, it becomes a call for the name. To show a subquery's is refused. |
| The default of `numeric(6,2) DEFAULT 3` was shown as `3.00`. | The rounded value was shown. | `unrounded_default` is. |

**Test.** `a_character_parameter_keeps_its_spaces_where_they_count` in `tests/it/protocol.rs`, and three in `tests/clients/with_psycopg.py`.

**Cost.** A padded `character` that reaches those places through a choice or a subquery, or goes into a new table, gets `0A000`.
