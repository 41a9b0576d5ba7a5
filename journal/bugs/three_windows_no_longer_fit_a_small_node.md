# Three windows over 110 MB got `53200` on 256 MiB

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** The node came near its limit and stopped the statement. No release had this.

**Cause.** Its windows overdrew the pool, and since [a fix](shuffled_long_rows_do_not_spill.md) so did the merges of its sorts.

**Fix.** The merges of a statement that has windows do not overdraw. So that fix does not reach such a statement.

**Test.** `a_sort_can_merge_all_that_it_was_given_and_leaves_room_for_the_next`.

**Cost.** None.
