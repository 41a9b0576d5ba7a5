# ADBC, and so polars' write_database, cannot create a table from a frame that has a list: 42601

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The driver spells the type as the standard does, `int8 ARRAY`. That is called a syntax error. The statements here are the driver's own.

**Cause.** the parser (crates/language/src/parse) takes only `[]` in a column's type, and no `ARRAY[3]` in a cast either.

**Fix.** None yet.

**Test.** `bugs/open/refused/adbc_cannot_write_a_frame_with_a_list.py`, which is expected to fail.
