# After the upgrade from 0.4, a view of a `COMPARE` shows the difference under the baseline's name

State: mended
Class: wrong
Found by: a tester (a model) of upgrades

**How it showed.** A `COMPARE` of a `WHAT IF` in `FROM` has found more keys since, so a view's `baseline` went from 40 to 4.

**Cause.** [As after the upgrade from 0.2](upgrade_shifts_the_columns_of_a_compare_view.md).

**Fix.** The same. Its first form checked only the views of the outermost statement, and a tester read one through a named scenario. It now checks those of scenarios and inner questions too.

**Test.** `golden/view_over_a_replaced_capture.slt`.

**Cost.** None.
