# A lake's view with an unrelated `*` or list of names breaks when another column goes

State: open
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** It got `42703` for a column that it never reads.

**Cause.** `Entry::does_without` goes by the text.

**Fix.** None was tried. Make the view again.

**Test.** `bugs/open/refused/refresh_columns_breaks_a_view_with_any_list_or_star.py`.

**Cost.** None.
