# An upgrade trusted a capture that 0.4 had bound wrongly

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** Version 0.4 [took two keys of a `ROLLUP` for one](equal_parameters_merge_two_keys_of_a_rollup.md). After an upgrade or a restore, its capture kept those subtotals, with no `reason` and no notice.

**Cause.** Only the captures of format 1 were bound again. For format 2 there was a list of three marks, so no later fix of the binder reached a stored capture.

**Fix.** Every capture of an earlier format [is bound again](../one-test-of-a-capture.md), also one that 0.5 has migrated or its owner has accepted (`migrate/src/captures.rs`).

**Test.** `tests/formats/bound-otherwise.slt`, on a folder that 0.4 made and 0.5 migrated, and on the backups of both.

**Cost.** A migration binds each capture once, and one that differs twice.
