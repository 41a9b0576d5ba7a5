# An ordinary user's UPDATE of a column that is in no key never ends, while another table that refers to this one gets inserts

State: open
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** Without the foreign key it takes 0.1 s. With it, on one idle node, it has no reply after minutes. An administrator's gets through.

**Cause.** each insert into the child stamps the parent's name anew (`add_linked` in tables/src/merged.rs, `Change::Keep`). The UPDATE's commit is then decided
again, and each time `orphaned` in constraints/src/writes.rs joins all the keys that were rewritten, whatever columns were set. So it always loses to the next
insert: 200 swaps, in each of 50 attempts. Only an administrator may reserve a turn (tables/src/turns.rs).

**Fix.** None yet.

**Test.** `bugs/long/crash/update_of_a_parent_never_commits_while_its_child_is_fed.py`, which is expected to fail.
