# A manifest whose copies gave read errors was called lost

State: mended
Class: faults

Found by: a reader of [the fix for a restored catalog](restored_etcd_blocks_every_drop.md)

**How it showed.** In the simulation. While no disk could read a manifest, its table got `XX001`, whose hint is to drop it, and listings left it out. It was intact.

**Cause.** Members were asked whether they held a good copy, and said no after a read error too. A lone node drew the same conclusion.

**Fix.** They are asked whether they *lack* it (`Request::Lacks`), and say so only if there is no file, or its checksum is wrong. Otherwise the error is `WI002`.

**Test.** `a_manifest_that_no_disk_can_read_just_now_is_not_lost` in `cluster/src/simulation/bad_files.rs`.

**Cost.** A new request. An older node refuses it, so nothing is called lost until all are upgraded. A manifest whose last file can never be read again
stops listings and `DROP`, on a lone node too, until an operator deletes that file.
