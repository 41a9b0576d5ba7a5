# A scenario that changes nothing gives another median than the capture itself: 3.00 for 3

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Which it shows depends on the level that is read. A column of plain `numeric` has 3, 3.0 and 3.00. `percentile_disc`, `mode`, `DISTINCT ON`,
`row_number`, `ORDER BY … LIMIT` and `array_agg(DISTINCT …)` show whichever comes first in the terms at hand. Each outcome is one that PostgreSQL could give,
but they differ from each other.

**Cause.** ties are broken by the other columns' *values* (`Window::sort_keys`, and `ordinals` in crates/term_executor/src/sort.rs, which compares canonical
forms). Values that are equal and yet differ still tie, and then keep the order of the stored terms. Only group keys, `min` and `max` have a rule for them
(P128).

**Fix.** None yet.

**Test.** `bugs/open/wrong/tie_of_equal_values_changes_with_the_way_it_is_answered.py`, which is expected to fail.
