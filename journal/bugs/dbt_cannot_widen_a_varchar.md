# dbt's snapshots and incremental models fail once a source's `varchar` is widened

State: mended
Class: refused
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** dbt then sends `ALTER TABLE … DROP COLUMN … CASCADE`, which got `42601` at every run.

**Cause.** The parser takes no `CASCADE` there.

**Fix.** `CASCADE` drops the views that are sure to read the column, and those that are sure not to go on.
As on PostgreSQL, dbt misses a dropped view in that run, and makes it again in the next.

**Test.** `golden/drop_column_cascades.slt`.

**Cost.** A view whose text does not tell, as with a `*` that does not show the column, is not dropped on a doubt. It gives `2BP01`, and has to be dropped by hand.
