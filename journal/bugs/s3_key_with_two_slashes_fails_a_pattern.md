# A pattern on S3 is refused if another key under its folder has two slashes in a row

State: mended
Class: refused
Found by: a tester (a model), in earlier checks

**How it showed.** With `logs//monday.txt` in the bucket, a `COPY` from `calls_*.csv` fails.

**Cause.** The whole folder is listed, and `object_store` fails a listing that has such a key.

**Fix.** Such keys are marked in each page before the library sees it (`lake/src/files/odd_keys.rs`), as are those with `..` or a control character. They fail only a path that may name them.

**Test.** `copy_s3::an_odd_key_fails_only_a_path_that_names_it`.

**Cost.** None.
