# sources() gave both of two identical rows under LIMIT 1

State: mended
Class: wrong

**How it showed.** The capture had one row, and two sources.

**Cause.** Rows are traced by their values.

**Fix.** Where each row of the result comes from one row of the table, that row is carried through the limit. Under a
join or an aggregate, identical rows still stand or fall together: nothing tells which of them it was.

**Test.** `crates/whatif/tests/golden/sources_are_only_what_fed.slt`.

**Cost.** None.
