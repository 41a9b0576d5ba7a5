# `to_jsonb(x)` over `t x (p, q)` has the keys `p` and `q`, where PostgreSQL's has the table's own

State: open
Class: wrong
Found by: a tester of views' whole rows (a model)

**How it showed.** As the title says, and so in 0.6. Control: over a subquery, whose row does take the list's names.

**Cause.** In PostgreSQL the row of a table or a view is of that relation's type, whatever its alias lists. `source` in `language/src/bind/from.rs` renames the columns, and a whole row is made of those.

**Fix.** None yet. `Relation::row` could keep the table's names. But a view is written out as a subquery, so `relaxed_sql` would have to spell its row out, and the upgrade would put such captures in doubt.

**Test.** `bugs/open/wrong/alias_list_renames_the_keys_of_a_tables_whole_row.py`, which is expected to fail.
