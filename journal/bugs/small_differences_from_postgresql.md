# A few rare requests have another outcome than in PostgreSQL

State: open
Class: refused
Found by: a developer

**How it shows, and why.** Only the last can lose digits, [in DuckDB](duckdb_reads_a_what_if_as_floats.md).

| Request | Here | Cause |
|---|---|---|
| `EXISTS (SELECT EXISTS (SELECT sum(1 / 0) …))` | `22012`, where PostgreSQL answers. | The outer select list is searched for [such a constant](unused_with_fails_in_exists.md) though it has no aggregate of its own. |
| `SELECT n FROM (SELECT n, (SELECT 1 / 0) FROM v) q` | `22012`, where PostgreSQL answers. | An unread column's [constant is dropped](unneeded_aggregate_fails_on_a_constant.md) only if it is the column's own, and not its subquery's. |
| `SELECT 'a'::varchar COLLATE "C"` | The column is `?column?`, and `varchar` in PostgreSQL. Seed 103158 of `descriptions.rs` meets it. | `COLLATE` hides a cast's name. Stored views would need a migration. |
| Narrowing a column whose default is then too long | `22001` at once. PostgreSQL fails only an insert that uses the default. | A default is stored as a value of its column's type. Drop or change it first. |
| `SELECT E'\xc3\xa9'` | `42601`, where PostgreSQL gives `é`. | `sqlparser`'s tokenizer refuses an escaped byte over 127. `E'\u00e9'` is read. |
| `pg_get_viewdef` | Gives the text as it was written, with the old name of a renamed column. | PostgreSQL prints it from a tree. |
| `CREATE TABLE` under `search_path = pg_catalog, public` | Made in `public`, though `current_schema()` is `pg_catalog`. PostgreSQL gives `42501`. | The path leaves out the schemas in which nothing can be made. |

The fuzzer met the long default too, as `22003` at seed 11410025. At 11400816, which is not in the script, a cast fails beside a condition that is never true.

**What was tried.** No fix was built for these. Two that the clock caused [are mended](../side-checks.md#the-clock).
To follow PostgreSQL in the last would fail statements that version 0.4 answers. The long default would need another stored form.

**Test.** `bugs/open/refused/small_differences_from_postgresql.py`.
