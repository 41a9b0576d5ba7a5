# Migrating to format 2

**The problem.** Versions 0.2 to 0.2.3 shared one format and never rewrote a record. So each reader judged old data anew, in about 1,200 lines
of five crates, and a view's meaning could change with what else existed that day. Identities in place of names need other records altogether.

| Option | | |
|---|---|---|
| Convert each entry as it is read | What format 1 did | The verdict depends on other entries, which go on changing. The readers stay for ever. |
| A tool for stopped folders | Not built | In a cluster, manifests and catalog lie on many disks, and the tool would be a second cluster. It is also a step to forget. |
| Rolling, behind a gate | Not built | Every message must then have two forms, which is what was to go. |
| **At the start, by ordinary commits** | Built | Copies, margins and the ledger protect it as they do any write. It costs an outage. |

**The cluster's own records are read in both formats.** The first plan was to rewrite every key and every file of a folder. But a node needs those to find its
voters before anything can run. The ledger's digest covers the bytes of names, waiting proposals hold more of them, and a key's stamp orders superseded
manifests. So only the ledger, the map and the records of writes are rewritten, in one transaction. The price is that the defaults of those records stay.

**The map tells the format.** A new key would have meant nothing to 0.2.3. But it believes no catalog whose map it cannot read, and so deletes nothing.
Its message calls such a catalog damaged, and then names both formats.

**Resuming.** One commit holds about a thousand names, and the conversion needs all old entries at once. Storing the new ones first would have taken a new kind of
record. Second names for the old manifests took none, and need only that the conversion is deterministic.

**A lost file must not stop it.** A commit waits for three copies of all that it lists. One lost file would have kept a cluster from ever serving again, and
each node would have hashed its whole disk first. A commit that only lists the same files anew now waits for its manifests alone.

**A manifest that turns up later,** as when a store was not mounted, is migrated then. If others were converted without it, a view or a scenario is not: what its
names meant can no longer be told, so it is listed with its text.

**Doubts are stored.** Binding each capture again at each load caught any later change of the binder for free. Now a release that binds otherwise needs a migration.

**Not moved.** Names of over 63 bytes stay in reach by a rule of the session. To truncate them would break their clients, and two may then be one.

**What it takes.** Five nodes with 60 entries, once, on a busy machine and with little optimisation: 23 s from the start to serving, of which the conversion and its commits took 1 s.
The rest was the cold start, the lease, and the wait for the catalog. No large cluster has been migrated.
