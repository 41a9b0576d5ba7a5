# Nodes that were off build on a restored etcd, and the others then accept the loss of what they acknowledged

State: mended
Class: lost
Found by: not recorded

**How it showed.** With `--etcd`, three nodes acknowledged a row while three were off. The catalog was restored from
before that, and those three ran and made 30 schemas. The first three then served the table without the row, though
nobody had run `whatif cluster recover`. One node alone could not make a view or a schema, for lack of three copies.

**Cause.** A node remembers an epoch and a count of changes, which do not tell two histories apart once the second is as
long.

**Fix.** Each proposal stamps a key of the process that makes it, and a node remembers the stamps of those that were
enacted (`catalog/lineage.rs`). Only that process could raise its stamp in a restored catalog, and it refuses that
catalog. So the length of the other history does not matter. Old keys are removed only while all members are up and have
seen them.

What is left: a node that joined after the backup holds no key back, so it can tell only until 64 more processes have
changed the restored catalog. Changes by nodes of earlier versions are only counted.

**Test.** `simulation::forks`, whose restored catalog is changed by 80 processes.

**Cost.** One more key in each proposal, and about 64 more in each read of the state. While a member is down, one more
for each start of a node that writes.
