# A scenario gives rows where its rerun fails in the key of an inner sort

State: mended
Class: wrong
Found by: a tester (a model) who wrote none of the code, on real processes

**How it showed.** A capture counted the rows of a view that is sorted by `n / d`. A scenario that made `d` 0 got a count, and its rerun 22012. It is in 0.5 too.

**Cause.** A capture drops a sort whose order does not show, and the key went with it.

**Fix.** The written keys of such a sort get a side check in a capture, over the rows that pass the conditions which PostgreSQL tests first. A sort inside `IN` or `EXISTS` gets none.

**Test.** `golden/side_checks_reach.slt`.

**Cost.** Terms for the key's divisor. An older capture gets the check at its next refresh.
