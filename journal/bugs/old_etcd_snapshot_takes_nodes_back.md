# An etcd or a `catalog.redb` that was restored from an old backup took the nodes back with it, and they deleted later files

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** From reading. A node logged that the catalog had gone back in time, adopted it, and collected by it.

**Cause.** Nothing remembered how far the catalog had come, and its revision grows with every heartbeat.

**Fix.** The ledger counts enacted changes. Each node keeps the highest count in its folder (`seen`), refuses a catalog
that is behind, and marks it so that nodes which saw less refuse too. Only a raised epoch overrides that.
docs/operating.md tells how to back etcd up. A count is not enough against nodes that saw less and build on the old catalog:
see `node_that_saw_less_builds_on_an_old_catalog`.

**Test.** `simulation::catalogs::nothing_is_deleted_or_answered_by_a_false_catalog_and_the_true_one_brings_all_back`,
`a_node_that_saw_less_does_not_build_on_an_old_catalog_until_its_epoch_is_raised`, and
`alone::a_catalog_that_is_damaged_old_or_gone_is_refused_and_no_file_is_deleted`.

A second reader found two holes, now closed. A catalog that only 0.2 had changed stood at no changes, so the loss of its
whole state passed; making the digest anew now counts as one. And a lone node that was killed just after an
acknowledgement had not saved its count; the writer now does so first, unless the nodes run the voters.

**Cost.** Alone or with `--etcd`, two more syncs for each commit. Each node syncs a small file after changes, in the background and before it collects. A restored catalog needs
`whatif cluster recover`.
