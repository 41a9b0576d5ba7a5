# Once a captured table is dropped, a scenario's subquery over a column that no class reads gets `WI001`

State: open
Class: refused
Found by: a reader of the documents

**How it showed.** The same declared scenario was answered before the drop. It is what remains of [an earlier bug](scenario_cannot_count_a_dropped_table.md) (E41).

**Cause.** The subquery reads the pinned version, which the drop takes away.

**Fix.** None is possible while a drop frees the table's files. Such a scenario could count as undeclared from the start.

**Way round.** Name the column in a class before the drop.

**Test.** `bugs/open/refused/subquery_over_a_dropped_table_is_refused.py`.

**Cost.** None.
