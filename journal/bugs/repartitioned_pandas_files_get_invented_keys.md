# Files that Arrow has partitioned anew are loaded with invented keys

State: mended
Class: wrong
Found by: a tester (a model) of files

**How it showed.** Arrow copied the first file's footer into each month's file, and February's rows got January's ids. No release had this.

**Cause.** [A range in the footer](pandas_index_is_null_where_its_ids_are_consecutive.md) was believed whenever it was as long as its file.

**Fix.** It does not count in a file that lacks one of the columns which pandas noted. A file that Arrow has only sorted or cut into equal parts bears no such sign, and is read as pandas reads it.

**Test.** `test_such_an_index_does_not_count_in_files_that_were_partitioned_since` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
