# A lake's view with an unrelated `*` or list of names breaks when another column goes

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** It got `42703` for a column that it never reads.

**Cause.** `Entry::does_without` goes by the text.

**Fix.** The binder shows the item with [the columns that it had](../columns-as-stored.md), so no spelling matters.

**Test.** `test_a_view_goes_on_without_a_column_that_it_does_not_read` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
