# Under OR, sources() returned every row of an IN's subquery, and rows for a NOT EXISTS

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Four vips for an order that matched one.

**Cause.** The counts that tell whether `IN` is NULL were traced like any aggregate, and a mark's partners whether or
not it was negated.

**Fix.** Those counts, and subqueries under `NOT`, are marked as feeding nothing.

**Test.** `crates/whatif/tests/golden/sources_are_only_what_fed.slt`.

**Cost.** None.
