# A catalog that was founded again in an empty etcd got the old cluster's id, and the nodes deleted their files

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** etcd restarted without its volume. The controller founded a cluster in it under the same id, which
the folders accepted.

**Cause.** The controller founded whenever there was no map, with its incarnation for the id.

**Fix.** A node that has known a cluster, or whose folder has, does not believe a catalog without one, so its controller
never runs there.

**Test.** `simulation::catalogs::nothing_is_deleted_or_answered_by_a_false_catalog_and_the_true_one_brings_all_back`.

**Cost.** None.
