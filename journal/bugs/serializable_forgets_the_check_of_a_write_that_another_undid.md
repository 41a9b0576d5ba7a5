# `SERIALIZABLE` forgets the check of a write that a later write undid

State: open
Class: wrong
Found by: a tester (a model) of the fixes to writes

**How it showed.** A transaction deleted a parent's key, so learning that no child had it, and inserted it again. Another added a child, and both committed.

**Cause.** [What a check has read](serializable_forgets_what_a_constraint_has_read.md) counts only after a rollback, and the commit checks only the transaction's net change.

**Fix.** None yet. An `ALTER TABLE` that is rolled back, which the same tester found, now counts as a read of its table.

**Test.** `bugs/open/wrong/serializable_forgets_the_check_of_a_write_that_another_undid.py`, which is expected to fail.
