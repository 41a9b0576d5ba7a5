# A DELETE of a few rows emptied the table, since `live.orders.id` was read as `staging.orders.id`

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** In a subquery over a table of the same name in another schema, the correlation became `id = id`.

**Cause.** A scope kept only bare names, and a column's schema was thrown away.

**Fix.** A relation in scope keeps its whole name, and a schema before a column has to match it. Two tables of one name may now share a `FROM`, as in PostgreSQL. A view that is written out gets an alias that carries its whole name, where the statement needs that, and `relaxed_sql` calls it by that alias.

**Test.** `golden/schema_before_a_column.slt`, and `dialect/relations.sql`.

**Cost.** A wrong schema, or one before an alias, is now `42P01` as in PostgreSQL. For what 0.2 stored, see `stored_text_of_0_2_is_refused`.
