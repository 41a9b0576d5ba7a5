# A scenario that breaks a foreign key gets figures, if the SELECT also reads a capture that is older than the key. 0.6 too

State: mended
Class: wrong
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** Borrowed::CheckedThere (capture/src/ask/constraints/borrowed.rs) asks only whether the lender has the statement among its suspects. Here it has, for
a CHECK, and lacks the key.

**Fix.** A check is left to the other capture only if that knows each foreign key between the two tables (`is_checked_by`). Otherwise its edits are borrowed.

**Test.** `golden/key_between_two_captures.slt`.

**Cost.** A key that both know may be checked twice, if there is another that only one knows.
