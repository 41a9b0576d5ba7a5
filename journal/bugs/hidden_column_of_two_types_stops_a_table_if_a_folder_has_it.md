# A hidden column of two types stops a table if a folder's name has it too

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** Each read got `WI001`, about an earlier version.

**Cause.** The column was left out, and the folders brought it back with their own type.

**Fix.** They no longer do.

**Test.** `test_a_column_of_two_types_stops_only_the_tables_that_have_it` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
