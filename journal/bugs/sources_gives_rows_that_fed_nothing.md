# With a correlated subquery, sources() returned other rows of the outer table

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** It gave bob's and cy's calls for ann's bill, since they were as long as hers.

**Cause.** Decorrelation scans the outer table again for the distinct values, and that scan was traced too.

**Fix.** For `sources()` the query is bound again, and such copies are marked as feeding nothing. A scalar
subquery feeds no row for which a guard keeps it from being read.

**Test.** `crates/whatif/tests/golden/sources_are_only_what_fed.slt`.

**Cost.** None.
