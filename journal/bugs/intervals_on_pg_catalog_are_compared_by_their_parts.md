# On `pg_catalog`, three days were not longer than one

State: mended
Class: wrong
Found by: not recorded

**How it showed.** The difference of two times that are three days apart was not `> INTERVAL '1 day'`. So `now() - backend_start > INTERVAL '1 day'` could find no session. `1 month` was not equal to `30 days`.

**Cause.** Arrow compares months, then days, then the rest, and it has all of a difference in the rest.

**Fix.** Comparisons, `BETWEEN` and `IN` with a list compare the lengths (`pg_catalog/intervals.rs`). For other uses of their order see `pg_catalog_keeps_some_of_datafusions_ways`.

**Test.** `intervals_on_the_catalog_are_compared_by_their_lengths` in `whatif/tests/it/protocol.rs`.

**Cost.** None.
