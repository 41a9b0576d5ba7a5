# A view's computed column is listed with a precision and scale that nobody declared, so a table made from the listing rounds

State: open
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** A view's `0.5 AS share` is listed as `numeric(1,1)`, where PostgreSQL says `numeric`. SQLAlchemy made a table from that, which stored 0.25 as 0.3. A view's `varchar(n)` is listed as `text`.

**Cause.** `type_and_modifier` in `pg_catalog/src/given/relations.rs` lists the binder's types.

**Fix.** None yet. List, send and compare only declared types, as `CREATE TABLE AS` does.

**Way round.** Cast the view's column to the type that is meant.

**Test.** `bugs/open/wrong/computed_column_is_listed_with_a_made_up_scale.py`.

**Cost.** None.
