# dbt's snapshots and incremental models fail once a source's `varchar` is widened

State: open
Class: refused
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** dbt then sends `ALTER TABLE … DROP COLUMN … CASCADE`, which got `42601` at every run.

**Cause.** The parser takes no `CASCADE` there.

**Fix.** None yet. It would also have to drop the views over the column. Widen the target's column by hand first.

**Test.** `bugs/open/refused/dbt_cannot_widen_a_varchar.py` is expected to fail.

**Cost.** None.
