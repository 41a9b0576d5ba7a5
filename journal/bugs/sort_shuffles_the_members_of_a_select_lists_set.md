# An `ORDER BY` sorts the members of a set in its own select list by value

State: mended
Class: wrong
Found by: a developer (a model), while mending [the order of lists](unnest_loses_the_order_of_its_array.md)

**How it showed.** `SELECT id, unnest(addons) FROM invoices ORDER BY id LIMIT 1` gives `audit` of `{zone,audit,mail}`. PostgreSQL sorts before it makes a set that no key reads, and gives `zone`.

**Cause.** `Binder::finish` breaks the ties of an `ORDER BY` by the other output columns, and the member is one of those.

**Fix.** If no key reads the members, ties go by the other output columns and then by the [run](../runs-of-rows.md#through-sorts-windows-and-joins). Relaxed SQL does not name the members either, so PostgreSQL makes the set after its sort.

**Test.** `dialect/runs.sql`, `relaxed_sql_gives_its_row_in_postgresql` in `random_forms.rs`, and `leading_member` in `whatif-bench fuzz --orders`.

**Cost.** One more window over the rows that have the lists. Earlier captures of such queries are in doubt.
