# A transaction commits without a statement that sets what its snapshot had

State: mended
Class: lost
Found by: a tester (a model) of the promises

**How it showed.** Two deployments overlapped, and each replaced two views, one of them by its old text. Both were acknowledged, and each view was another's. An `OWNER TO` or a `COMMENT` that put the old value back was lost alike.

**Cause.** The merge told what a transaction had written by comparing values.

**Fix.** A statement marks what it sets: a view's query by `View::is_written`, and an owner or any annotation by the revision that grants had already.

**Test.** `a_block_that_sets_what_its_snapshot_had_is_not_taken_for_idle` in `session/tests/it/overlaps.rs`.

**Cost.** Such a block gets `40001`.
