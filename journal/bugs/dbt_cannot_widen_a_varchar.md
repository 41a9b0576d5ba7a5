# dbt's snapshots and incremental models that a view reads fail once a source's `varchar` is widened

State: open
Class: refused
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** dbt then sends `ALTER TABLE … DROP COLUMN … CASCADE`, which got `42601` at every run.

**Cause.** Nothing records which columns a view reads.

**Fix.** In part: `CASCADE` is taken, and gets `2BP01` if the table has a view.
To tell a view's columns from its text was tried, and undone. It dropped views that had the column's name only as a type or a function, and let a list of names on a join slide to a hidden column. The binder has to tell them.

**Way round.** Drop the views first. dbt makes them again.

**Test.** `bugs/open/refused/dbt_cannot_widen_a_varchar.py`.

**Cost.** None.
