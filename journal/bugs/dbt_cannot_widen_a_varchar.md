# dbt's snapshots and incremental models that a view reads fail once a source's `varchar` is widened

State: mended
Class: refused
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** dbt then sends `ALTER TABLE … DROP COLUMN … CASCADE`, which got `42601` at every run.

**Cause.** Nothing records which columns a view reads.

**Fix.** `CASCADE` binds each view over the table as that is to be, and drops those that then [need a lost column](../columns-as-stored.md). The others keep their places for it. A view that cannot be bound for another reason gets `2BP01`.
To tell a view's columns from its text was tried first, and undone. It dropped views that had the column's name only as a type or a function, and let a list of names on a join slide.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** None.
