# A month that pandas shows as 2026-03 is loaded from Parquet as 674

State: open
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** A column of `to_period("M")` was stored as `674` and `675`, even in a `text` column. `INFER` and external tables make a `bigint` of it.

**Cause.** `lake/src/parquet_file/conventions.rs` ignores `ARROW:extension:name`, and so reads any extension type as its storage.

**Fix.** None yet. Convert the extension types that are known, and refuse the others by name.

**Way round.** Write the column with `astype(str)`.

**Test.** `bugs/open/wrong/pandas_period_is_loaded_as_its_ordinal.py`.

**Cost.** None.
