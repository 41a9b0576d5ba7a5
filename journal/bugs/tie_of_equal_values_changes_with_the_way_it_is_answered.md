# A scenario that changes nothing gives another median than the capture itself: 3.00 for 3

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Which it shows depends on the level that is read. A column of plain `numeric` has 3, 3.0 and 3.00. `percentile_disc`, `mode`, `DISTINCT ON`,
`row_number`, `ORDER BY … LIMIT` and `array_agg(DISTINCT …)` show whichever comes first in the terms at hand. Each outcome is one that PostgreSQL could give,
but they differ from each other.

**Cause.** ties are broken by the other columns' *values* (`Window::sort_keys`, and `ordinals` in crates/term_executor/src/sort.rs, which compares canonical
forms). Values that are equal and yet differ still tie, and then keep the order of the stored terms. Only group keys, `min` and `max` have a rule for them
(P128).

**Fix.** A limit's sort, and a window whose function tells peers apart, end with a key for the spelling of each value that has several: its scale, for a numeric. That was done only for parts which are computed twice. A percentile and `mode` show the spelling that `min` would, so they need no key.

**Test.** `golden/ties_of_equal_values.slt`.

**Cost.** One more key for each column of plain `numeric`, a float, an interval or `jsonb` that such an order has. Earlier captures stay trusted, and take the rule at their next refresh.
