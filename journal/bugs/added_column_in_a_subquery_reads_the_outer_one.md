# A subquery's column that was added since the capture reads the outer table's

State: mended
Class: wrong
Found by: the model test, at seed 509700

**How it shows.** `DELETE FROM t WHERE e IN (SELECT e FROM u)` deletes every row if the capture reads `u`, and `u` has gained `e` since.
PostgreSQL does the same on the captured data, but the writer meant the new column. Write `u.e`, or refresh the capture.

**Cause.** The subquery is bound over the pinned version, where only the outer table has that name.

**Fix.** A table that had only gained columns counted as unchanged, so no name was checked. Now a statement with a subquery is refused if it may name such a column (`tables/src/matching.rs`).

**Test.** `crates/whatif/tests/golden/new_column_in_a_subquery.slt`.
