# pandas' categories, UUIDs, and a pattern beside a lake table were refused

State: mended
Class: refused
Found by: trials with other programs' files

**How it showed.** 200 categories with 8-bit codes were called damaged, and a UUID `FixedSizeBinary(16)`. `calls_*.csv`
was called a Delta table.

**Cause.** The noted type of a dictionary was kept, a UUID's logical type was not looked at, and metadata was judged
before the pattern.

**Fix.** Both types are read as text. A lake table is refused only if the path names one of its files.

**Test.** `load_parquet::categories_and_uuids_are_text`.
