# A Parquet folder's column of bytes is not left out, but taken for text

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** `SELECT *` fails, and so does a capture that never names the column. No notice, and then 22P04 or 22021 for a sound file. A column of
fixed-length bytes is left out, as are bytes in Iceberg and Delta.

**Cause.** crates/lake/src/parquet_file/conventions.rs, `type_of`, gives `Text` for `Binary`, also where the footer's Arrow schema says that they are bytes.

**Fix.** None yet.

**Test.** `bugs/open/refused/folders_column_of_bytes_is_taken_for_text.py`, which is expected to fail.
