# The workbench totals a `sum(DISTINCT …)`, and a repeated sum times a `CASE` on itself

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** Such a column had a total, which counts some values several times.

**Cause.** A distinct sum of numbers without a fixed scale has zero times the plain sum added, and that passed for an amount. And any `CASE` or parameter passed for a price of the joined row.

**Fix.** Zero times a sum is no amount. A repeated sum becomes one again only by a factor that reads a column of a table's row, or another amount.
A plain sum plus a distinct one keeps its total, since `sum(usage) + 2 * count(DISTINCT day)` is a bill, and bills add up.

**Test.** `http::the_plan_tells_keys_totals_and_subtotals`.

**Cost.** None.
