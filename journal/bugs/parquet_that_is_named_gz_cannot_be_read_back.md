# The Parquet file that `COPY … TO 'x.parquet.gz'` writes cannot be loaded

State: mended
Class: refused
Found by: a tester (a model) that read the code

**How it showed.** Loading it told of a corrupt footer.

**Cause.** The whole file was put through gzip, for its name.

**Fix.** A Parquet file is written as it is, whatever its name, as pandas writes it. One of an earlier version needs `gunzip`.

**Test.** `a_parquet_file_is_read_back_whatever_its_name` in `whatif/tests/it/load_parquet.rs`.

**Cost.** None.
