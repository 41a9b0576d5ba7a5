# Nodes that were upgraded together logged that their sound catalog is damaged

State: mended
Class: faults
Found by: not recorded

**How it showed.** Five nodes of version 0.2 were stopped, and started as this version. One logged "the catalog is damaged: its names do not
match their digest; restore it from a backup", and then served as usual. An operator who took that advice would have lost writes.
It came with the fix of [damage_to_two_stamps_passes_for_version_0_2](damage_to_two_stamps_passes_for_version_0_2.md).

**Cause.** All found the names unexcused, and the first stamped `state/mixed`. One that then saw the key took it for older than the answer
that it doubted, and so for no excuse.

**Fix.** An answer that lacks only the sign is told from a damaged one, and is asked for again once the sign is there, whoever made it
(`catalog/trust.rs`). Other damage no longer has a node read the heartbeats, or stamp that key.

**Test.** `nodes_that_are_upgraded_together_raise_no_alarm` in `simulation::catalogs`.

**Cost.** None.
