# Once its tables were dropped, a capture refused declared scenarios with a subquery, and all under count_changes

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** `WI001`, though the variables held all that the subquery read.

**Cause.** Subqueries and counts read only the pinned version, which `DROP TABLE` takes away.

**Fix.** They read the table's variables or its borrowed files, where those have the columns and either have every row
or repeats do not matter. A count that cannot be had is a notice. A subquery that needs more still gets `WI001`: that
data is gone.

**Test.** `crates/whatif/tests/golden/subqueries_after_a_drop.slt`.

**Cost.** None.
