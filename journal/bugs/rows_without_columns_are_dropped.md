# Rows without columns were reported as stored, and were not

State: mended
Class: lost

**How it showed.** `CREATE TABLE z AS SELECT FROM t` left `z` empty, and dropping a table's last column lost its count of rows.

**Cause.** Parquet counts a file's rows by its columns' values.

**Fix.** Storing such rows is `0A000`.

**Test.** `golden/what_a_write_stores.slt`.

**Cost.** The last column of a table that has rows cannot be dropped.
