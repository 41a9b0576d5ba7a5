# `pg_table_is_visible` was true for a table that another hides

State: mended
Class: wrong
Found by: a tester of the clients

**How it showed.** With a table `plans` in two schemas of the path, SQLAlchemy reflected the columns of both, and pandas read
9.99 as 9. Nearby, `'plans'::regclass` was looked for only in the first schema.

**Cause.** The function asked only whether the table's schema was in the path.

**Fix.** It asks whether the bare name finds this relation, by the rule that statements go by (`pg_catalog/visibility.rs`).
So does a cast to `regclass`.

**Test.** `test_a_table_that_hides_another_is_read_with_its_own_types` in `with_pandas.py`.

**Cost.** None.
