# Nodes that found their keys missing from etcd deleted every file

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** With `--etcd`, the keys under `whatif/` were deleted. All nodes unlinked all their files and exited
as retired.

**Cause.** A heartbeat joined the old map to the new, empty list of names, and collection trusted that view.

**Fix.** One function believes or refuses every answer of the catalog (`catalog/trust.rs`). Each transaction requires a
key that bears the cluster's id, so it neither changes nor is answered by an empty or foreign catalog.

**Test.** `simulation::catalogs::nothing_is_deleted_or_answered_by_a_false_catalog_and_the_true_one_brings_all_back`,
and the same mishaps under load.

**Cost.** A new key, `clusters/<id>`. One more condition and read in each transaction, and two more transactions at a
node's start.
