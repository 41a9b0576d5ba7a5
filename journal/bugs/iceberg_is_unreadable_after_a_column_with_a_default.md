# Once PyIceberg had added a column with a default, no column could be read

State: mended
Class: refused
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** Even `count(*)` got `22P04`.

**Cause.** The library holds a table's schemas to the rules for new ones, and defaults belong to Iceberg's format 3.

**Fix.** The current schema's fields are decoded by themselves.

**Test.** `test_a_default_fills_the_older_rows_in_any_format_of_iceberg` in `clients/lakes/test_names_and_types.py`.

**Cost.** None.
