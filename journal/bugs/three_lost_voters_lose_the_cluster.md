# Three lost voters lose the whole cluster, with every file intact

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** The other two voters' logs had all that was acknowledged, but nothing could start from them. Nor could the nodes be told
to accept an operator's own etcd, or a lone node's catalog, that had been restored.

**Cause.** There was no way back from the loss of a quorum.

**Fix.** `whatif cluster recover` (`etcd/recover.rs`) makes the best log the only member, under a higher epoch, and says which changes and files
are gone. etcd's `--force-new-cluster` alone is not enough: it cuts off entries that it had not yet noted as committed, though its database
may have them, and members that join would then differ from it in silence. So a record that commits the whole log is appended first.

**Test.** `an_operator_recovers_the_catalog_from_three_lost_voters`, and the tests of `etcd/recover.rs`.

**Cost.** A new command, and new messages that a node of 0.2 refuses. Every node must have been upgraded before a recovery.
