# `COPY … TO` replaced a file without a word

State: mended
Class: lost
Found by: a second reader

**How it showed.** `TO` in the place of `FROM` replaced the object that was to be loaded.

**Cause.** It did as PostgreSQL does, but on S3 no `--export-folder` keeps it from the sources.

**Fix.** `58P02`, unless `OVERWRITE` is given. Locally the rename itself refuses. On S3 the key is looked up first, so of two writers at once the last still wins.

**Test.** `load_inferred::a_file_is_written_whole_and_only_where_it_may_be` and `copy_s3::only_an_administrator_writes_an_object`.
