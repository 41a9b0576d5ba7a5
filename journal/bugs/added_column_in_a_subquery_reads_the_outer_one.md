# A subquery's column that was added since the capture reads the outer table's

State: open
Class: wrong
Found by: the model test, at seed 509700

**How it shows.** `DELETE FROM t WHERE e IN (SELECT e FROM u)` deletes every row if the capture reads `u`, and `u` has gained `e` since.
PostgreSQL does the same on the captured data, but the writer meant the new column. Write `u.e`, or refresh the capture.

**Likely cause.** The subquery is bound over the pinned version, where only the outer table has that name.

**Fix.** None was built yet. It should be refused, as a column that the capture lacks is elsewhere.

**Test.** `bugs/open/wrong/added_column_in_a_subquery_reads_the_outer_one.py`.
