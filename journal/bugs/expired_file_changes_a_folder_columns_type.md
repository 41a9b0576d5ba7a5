# A folder's column is refused once its widest file has gone

State: open
Class: refused
Found by: a tester (a model) of 0.5

**How it shows.** An external table has a `bigint` from one file of 64 bits and one of 32. Without the first, reading the column gets `55000`.

**Cause.** The type is found from each listing, and must equal the table's.

**Fix.** None has been tried. A type that the table's holds should do.

**Way round.** Create the table again.

**Test.** `bugs/open/refused/expired_file_changes_a_folder_columns_type.py`.
