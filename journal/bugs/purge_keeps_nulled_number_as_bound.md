# A number that was set to NULL survives `PURGE` as a bound in the manifest

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** It was still the file's and the table's greatest value.

**Cause.** Bounds were taken over the digits under NULLs too.

**Fix.** A summary leaves those out. For files of version 0.2, `PURGE` computes again the bounds of each column that has
NULLs.

**Test.** `neither_a_bound_nor_a_failure_keeps_a_value_that_was_erased` in `session/tests/it/versions.rs`.

**Cost.** `PURGE` reads those columns once.
