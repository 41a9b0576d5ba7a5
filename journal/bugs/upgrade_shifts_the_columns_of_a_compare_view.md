# After the upgrade, a view that names the columns of a `COMPARE` shows the difference under the name of the baseline

State: open
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** Version 0.2.3 gave three columns for a numeric key of a `COMPARE` without `BY`, and 0.4 gives one. A view's names go by place, so its `baseline` went from 20 to 2. Nothing told of it.

**Cause.** No step in `migrate/src/steps` holds a view's stored columns to those that its text has today.

**Fix.** None yet. Hold them so, and refuse a view that differs.

**Way round.** Make such views again after the upgrade.

**Test.** `bugs/open/wrong/upgrade_shifts_the_columns_of_a_compare_view.py`. It needs the program of b3086fd in `EARLIER`.

**Cost.** None.
