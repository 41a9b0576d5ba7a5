# Under ALL, a grantee can no longer change a rate in sum(pay * rate), once the capture's result has an ordinary ORDER BY

State: mended
Class: refused
Found by: a tester of the fixes of binding (a model)

**How it showed.** She gets 42501. That is so for ORDER BY the name alone, above ROLLUP, UNION ALL, upper(name) or a second key, and for ORDER BY the shown sum
without LIMIT. The program before 20333eeb answers all of them. Control: the same queries without ORDER BY.

**Cause.** probably `Search::sort_by` (crates/capture/src/exposure/keys.rs), which takes the capture's own tie-breakers for sort keys, while `shown_order` does
not match a capture's plan. Only keys after all those of a plain GROUP BY are passed over.

**Fix.** A sort's keys are computed from the result's columns, and so were not found among them. Whatever is computed from those alone now counts as shown.

**Test.** `bugs/mended/grantee_is_refused_a_rate_once_the_report_is_sorted.py`.

**Cost.** None.
