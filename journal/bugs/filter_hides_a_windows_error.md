# A filter above a window hides that window's error

State: mended
Class: wrong
Found by: random running totals against the term executor's twin

**How it shows.** A window's argument fails in some partition, as `sum(a / b) OVER (PARTITION BY customer)` does at a zero. If an outer condition drops that whole partition, and at least a quarter of the terms, the plan is answered where it should fail.

**Cause.** Runs are skipped before a frame's steps only if those cannot fail, and a window was taken never to.

**Fix.** Its arguments are judged like any expression, and so are the functions that refuse some values, such as `ntile`.

**Test.** `a_filter_above_a_window_spares_it_no_error`.
