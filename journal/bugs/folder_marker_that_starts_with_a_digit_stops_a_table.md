# An empty marker that starts with a digit stopped a table of Hive's files

State: mended
Class: refused
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** `2026_$folder$` was taken for an emptied file. It came with [a fix](empty_file_is_judged_by_its_names_length.md), and was in no release.

**Cause.** Only what comes before a name's first digit was compared.

**Fix.** A name that goes on with a `$`, or a capital that is no hexadecimal digit, is a marker's.

**Test.** `test_an_empty_file_that_may_have_been_data_is_an_error` in `clients/lakes/test_each_format.py`.

**Cost.** None.
