# A Delta table that was written from a frame with a pandas period cannot be read

State: mended
Class: refused
Found by: a tester (a model) of the mends of lakes, CSV and the migration

**How it showed.** Its `bigint` column got `0A000`. It came with [the reading of
periods](pandas_period_is_loaded_as_its_ordinal.md), and was in no release.

**Cause.** A file's extension types counted also where a table's format gives the type.

**Fix.** They are ignored in the files of Iceberg and Delta tables.

**Test.** `test_an_integer_is_what_the_log_says_whatever_its_file_notes` in
`crates/whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
