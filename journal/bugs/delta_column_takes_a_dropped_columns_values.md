# A new column of a Delta table shows the values of a dropped one whose name is alike

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** `unit_price` had the values of the dropped `unit-price` in old files.

**Cause.** The loose matching of names that is meant for plain folders was used for Delta too.

**Fix.** Only plain folders match loosely. Delta's names match but for case, as they do in Spark.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_a_name_that_is_merely_alike_is_another_columns`.

**Cost.** None.
