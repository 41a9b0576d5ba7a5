# `REFRESH COLUMNS` breaks every view of a table whose lake has dropped a column, though no view reads that column

State: open
Class: refused
Found by: a tester (a model) of lakes and files

**How it showed.** A view reads only `fee`, and the lake drops `note`. `REFRESH COLUMNS` succeeds without a notice, and the view gets `42703` from then on.

**Cause.** `refresh_columns` in `session/src/external.rs` calls `check_unused` only for a changed type. A view is probably bound to all its tables' columns.

**Fix.** None yet. Let the view go on, or refuse the statement.

**Way round.** Make the view again.

**Test.** `bugs/open/refused/refresh_columns_breaks_views_of_other_columns.py`.

**Cost.** None.
