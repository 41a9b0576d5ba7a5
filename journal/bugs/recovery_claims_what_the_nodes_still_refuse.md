# `whatif cluster recover` says that the nodes accept a catalog which they go on refusing

State: mended
Class: faults
Found by: a second reader

**How it showed.** A second reader found it in the code, for a catalog whose names do not match their digest, and for nodes that have seen an
epoch from a clock that was ahead.

**Cause.** It raised the epoch to the present time, and looked at nothing else.

**Fix.** It raises the epoch past what a node has noted in the catalog, and refuses a damaged catalog with the advice to restore a backup
(`etcd/acceptance.rs`). It does not make the digest anew: that cannot tell which name is missing or altered, whose files would then be deleted.
So a catalog that is damaged in every copy, and has no backup, stays refused with all files intact.

**Test.** The tests of `etcd/acceptance.rs`.

**Cost.** None.
