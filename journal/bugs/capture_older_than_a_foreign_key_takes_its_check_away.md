# A scenario that breaks a foreign key gets figures, if the SELECT also reads a capture that is older than the key. 0.6 too

State: open
Class: wrong
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** Borrowed::CheckedThere (capture/src/ask/constraints/borrowed.rs) asks only whether the lender has the statement among its suspects. Here it has, for
a CHECK, and lacks the key.

**Fix.** None yet.

**Test.** `bugs/open/wrong/capture_older_than_a_foreign_key_takes_its_check_away.py`, which is expected to fail.
