# One flipped bit in a lone node's catalog made it forget a table and delete its files

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** A bit of a key in `catalog.redb` was flipped while the node was stopped.

**Cause.** redb reads its checksums only after a crash.

**Fix.** `check_integrity` at every start, and the ledger's digest while the node runs. The node refuses to start, and
says why.

**Test.** `alone::a_catalog_that_is_damaged_old_or_gone_is_refused_and_no_file_is_deleted`.

**Cost.** A start reads the whole file.
