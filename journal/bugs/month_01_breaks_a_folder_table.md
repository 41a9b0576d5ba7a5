# A folder table with `month=10`, 11 and 12 can no longer be read once `month=01` arrives

State: mended
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** Every statement that read `month` got `55000`.

**Cause.** The type of a column that only folders give was guessed anew from each listing.

**Fix.** Such a column keeps the table's type while that holds all the folders' values (`Reading::snapshot_for`), also
in `REFRESH COLUMNS`.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_a_column_keeps_its_type_while_that_holds_all_folders`.

**Cost.** While the guess differs from the table's type, each statement passes once over the list of files.
