# Nodes that were off build on a restored etcd, and the others then accept the loss of what they acknowledged

State: open
Class: lost

**How it showed.** With `--etcd`, three nodes acknowledged a row while three were off. The catalog was restored from before
that, and those three ran and made 30 schemas. The first three then served the table without the row, though nobody had run
`whatif cluster recover`. One node alone could not make a view or a schema, for lack of three copies.

**Cause.** A node remembers an epoch and a count of changes, which do not tell two histories apart once the second is as
long.

**Fix.** None yet. The count and the mark of `old_etcd_snapshot_takes_nodes_back` hold only if a node that saw more meets
the catalog in time. A node would have to check that the last change it saw is in the catalog's history.

**Test.** `bugs/open/lost/node_that_saw_less_builds_on_an_old_catalog.py`.

**Cost.** None.
