# The text `whatif.fence` became NULL

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions

**How it showed.** A query that selected that constant gave NULL. No release had this.

**Cause.** It was [the mark of a fence that is put off](fence_that_is_put_off_never_goes_up_in_a_scenario_or_a_change.md), which the optimiser clears.

**Fix.** The mark has a NUL, which no text that PostgreSQL takes has.

**Test.** `golden/computed_key_of_a_dropped_row.slt`.

**Cost.** None.
