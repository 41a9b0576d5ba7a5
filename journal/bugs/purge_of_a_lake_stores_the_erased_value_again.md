# A `PURGE` of a lake stored a deleted row's value again, as a bound

State: mended
Class: security
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** An address that a deletion vector had removed was the greatest of its file. It was in the new pin, and in a later backup.

**Cause.** A pin had the bounds of all of a file's rows, and statistics that were made of them.

**Fix.** A pin has no bounds for a file with deleted rows.

**Test.** `test_rows_in_a_deletion_vector_are_gone` in `clients/lakes/test_each_format.py`.

**Cost.** A capture opens each such file, and is planned without its columns' ranges.
