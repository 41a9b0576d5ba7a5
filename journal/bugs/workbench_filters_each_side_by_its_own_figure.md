# With a filter on a figure, the workbench showed a rise for a price cut

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** With rates 10% lower and the filter `bill ≤ 100`, the total rose 5.65% and 148 customers went up.

**Cause.** Every side was filtered by its own figures, so the cut brought further rows under the limit.

**Fix.** A filter on anything that is not a key picks rows of the baseline, and every side has those rows (`views/filters.js`). They are followed by the fewest keys
that tell rows apart: a tester found that following them by all keys lost those whose label or whole-number figure the scenario changes, and the next that one key alone may be a rank, so keys that are equally telling count together. If rows with
the same keys do not all meet the filter, or the scenario both takes picked rows away and brings new ones, the page says so and shows no figure. `sources()` and `why_not()` take no subquery, so under a scenario their panel
is for the whole cell, and says that.

**Test.** `test_a_filter_on_a_figure_picks_the_same_rows_on_both_sides` in `clients/workbench.py`.

**Cost.** Such a filter adds a semi-join to each side, and two requests.
