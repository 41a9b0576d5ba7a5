# An analyst's UPDATE of a column that no constraint has gets no reply, for as long as others insert rows into another table that refers to hers

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** On one idle node, the UPDATE takes a fifth of a second, and as little beside the inserts if the foreign key is NOT ENFORCED. With the key it
has no reply after a minute: it may lose 200 swaps in each of 50 attempts.

**Cause.** each commit to a child stamps its parent's name anew (`add_linked` in tables/src/merged.rs, `Change::Keep` in cluster/src/commit/change.rs), so the
UPDATE decides again. Each decision searches all rewritten rows for vanished keys (`orphaned` in constraints/src/writes.rs), though no key was set, and so is
always slower than the next insert. Only an administrator's commit takes a turn (`Call::turn`).

**Fix.** None yet.

**Test.** `bugs/long/crash/analysts_update_of_a_parent_never_ends_beside_inserts_into_its_child.py`, which is expected to fail.
