# Rows without columns were reported as stored, and were not

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** `CREATE TABLE z AS SELECT FROM t` left `z` empty.

**Cause.** Parquet counts a file's rows by its columns' values.

**Fix.** Storing such rows is `0A000`.

**Test.** `golden/what_a_write_stores.slt`.

**Cost.** None. Version 0.2 already refused to drop a table's last column.
