# A folder's table is refused for a column that it does not have

State: mended
Class: refused
Found by: a tester (a model) that read the code

**How it showed.** Later files had a new column, as a number in one and as a text in another.

**Cause.** Reading a folder failed before it was known which columns the table has.

**Fix.** The column is left out. It refuses the tables that have it, a new table, and `REFRESH COLUMNS`.

**Test.** `test_a_column_of_two_types_stops_only_the_tables_that_have_it` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
