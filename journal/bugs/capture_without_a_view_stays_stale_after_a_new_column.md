# A capture with a `*` and no view was listed as stale after a new column

State: mended
Class: wrong
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** After one scheduled refresh or purge it stayed stale, and its schedule stopped for a changed view.

**Cause.** That narrows the `*`, and any difference from the definition was taken for a view.

**Fix.** It is not, if no view is recorded and both texts name the same relations.

**Test.** `golden/star_without_a_view_is_not_stale.slt`.

**Cost.** None.
