# After a cluster's catalog was restored from a backup, no table could be dropped, listed or purged

State: mended
Class: faults

Found by: a tester of the operator's commands

**How it showed.** An operator's own etcd was backed up, a row was inserted, and the backup was restored and accepted. That table's old manifest had been collected.
Every listing, `DROP` and `PURGE` got `WI002` for ever, and no node collected garbage.

**Cause.** A manifest without a copy counted as lost [only on a lone node](damaged_manifest_blocks_every_drop.md). In a cluster it was merely out of reach.

**Fix.** It is lost, too, if a fresh view names it and every member has twice said that it has no copy (`Manifests::is_lost`). The name is then unreadable (`XX001`), as on a lone
node. A member that is silent may have it, so the error stays `WI002` until that returns or is retired. Nothing is deleted on this finding, and it is made anew each time.

**Test.** `a_manifest_is_lost_once_every_member_lacks_it_or_has_been_given_up` in `cluster/src/simulation/forks.rs`.

**Cost.** A node that has searched for a manifest for half a second also asks its three holders, twice a second. A statement waits that long for each lost one that it needs.
