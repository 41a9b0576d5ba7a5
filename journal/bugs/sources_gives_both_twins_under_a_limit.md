# sources() gave both of two identical rows under LIMIT 1

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The capture had one row, and two sources.

**Cause.** Rows are traced by their values.

**Fix.** Where each row of the result comes from one row of the table, that row is carried through the limit. For a
join or an aggregate, see `sources_gives_both_twins_over_a_join`.

**Test.** `crates/whatif/tests/golden/sources_are_only_what_fed.slt`.

**Cost.** None.
