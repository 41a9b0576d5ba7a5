# A flag from an outer join had a new table refused

State: mended
Class: refused
Found by: a second reader

**How it showed.** `CREATE TABLE … AS SELECT CASE WHEN f.flag = 1 THEN amount ELSE 0 END FROM orders LEFT JOIN (SELECT id, 1 AS flag FROM refunds) f USING (id)` got `0A000`.

**Cause.** `flag` was taken for a constant that PostgreSQL might fold.

**Fix.** The columns of a side that the join may fill with NULLs are no constants above it.

**Test.** The end of `golden/declared_types_of_a_new_table.slt`.
