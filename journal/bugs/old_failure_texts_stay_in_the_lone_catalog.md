# Values that version 0.2 quoted in a failure stayed in a lone node's `catalog.redb` after `PURGE`

State: mended
Class: security
Found by: not recorded

**How it showed.** `PURGE` cut the texts off, and a search of the file still found them.

**Cause.** redb does not clear the pages that it frees.

**Fix.** The first purge of each process copies the keys into a new file, which is synced and takes the old one's name
(`cluster/src/catalog/embedded.rs`). Once is enough, since no later version stores a value there. For a cluster, see
`old_failure_texts_stay_in_the_voters_files`.

**Test.** `versions::a_purge_leaves_no_failure_of_version_0_2_in_the_free_pages_of_a_lone_catalog`.

**Cost.** That purge makes a few more syncs, during which the catalog waits, and needs room for a second copy of it.
