# A node went on answering from a catalog that it had found to be old

State: mended
Class: wrong
Found by: the promise check

**How it showed.** Seed 508 of the promise check, on 12 nodes. Former voters answered for a second with an old catalog. A
node that had seen little took a lease from it, learned 60 ms later that it was behind, and still read from it 2.5 s after.

**Cause.** A refusal only kept the lease from being renewed.

**Fix.** It ends the lease, unless it is for damage, which says nothing against the view. The moment before a node that
has seen more marks the catalog stays open: only the voters can close it, by not resuming from such logs.

**Test.** `simulation::catalogs::a_lease_ends_when_its_catalog_is_found_to_be_behind`.

**Cost.** None.
