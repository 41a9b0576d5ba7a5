# The workbench added up a sum that was mixed with a ratio or a window

State: mended
Class: wrong
Found by: a second reader

**How it showed.** `1.0 / count(*) * sum(x)`, `sum(x) - lag(sum(x)) OVER (…)` and `(SELECT sum(x) FROM t) - x` each got a total.

**Cause.** An expression counted as an amount if any operand was one.

**Fix.** A ratio, a window's value or a repeated sum now prevails, except that a repeated sum times a row's own number is an amount. An extreme does not prevail, since `sum(usage) + max(monthly_fee)` is a bill. [Other functions](workbench_totals_a_root_or_a_doubled_set.md) were mended later.

**Test.** `http::the_plan_tells_keys_totals_and_subtotals`.
