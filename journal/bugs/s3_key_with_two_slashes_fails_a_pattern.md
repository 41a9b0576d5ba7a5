# A pattern on S3 is refused if another key under its folder has two slashes in a row

State: open
Class: refused
Found by: a tester (a model), in earlier checks

**How it showed.** With `logs//monday.txt` in the bucket, a `COPY` from `calls_*.csv` fails.

**Cause.** The whole folder is listed, and `object_store` fails a listing that has such a key.

**Fix.** None yet. List only the pattern's prefix, and pass over odd keys that it does not name.

**Way round.** Name the files, or keep them under a prefix of their own.

**Test.** `bugs/open/refused/s3_key_with_two_slashes_fails_a_pattern.py`.

**Cost.** None.
