# A folder table with month=10, 11 and 12 can no longer be read once month=01 arrives

State: open
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** `month` was a `bigint` when the table was made. With January's folder, all that reads it gets `55000`, and under a view `REFRESH COLUMNS` gets `2BP01`. The reverse happens when the last such folder expires.

**Cause.** `add_columns_of_folders` in `lake/src/formats/folder.rs` guesses the type anew from each listing.

**Fix.** None yet. Infer it once, and then read the folders as the table's type.

**Way round.** Make the table and its views again.

**Test.** `bugs/open/refused/month_01_breaks_a_folder_table.py`.

**Cost.** None.
