# A declared scenario whose subquery counts a captured table's rows is refused once that table is dropped

State: open
Class: refused

**How it showed.** `UPDATE p SET v = (SELECT count(*) FROM s)` is answered under `undeclared = 'refuse'`, and gets `WI001` after
`DROP TABLE s`. It is what remains of `declared_scenario_fails_once_its_table_is_dropped`.

**Cause.** The subquery reads the pinned version, which the drop takes away. The capture's variables have only the columns that its
classes can read, and not how often a row was there.

**Fix.** None has been tried. New captures could keep a count with each variable. A subquery over other columns would need the table
itself, and then `DROP TABLE` would free nothing.

**Test.** `bugs/open/refused/scenario_cannot_count_a_dropped_table.py`.

**Cost.** None.
