# A scenario that breaks a foreign key gets figures, if the SELECT reads one capture of the child and another of the parent

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** each capture leaves the check to the other. Every statement is some capture's, so the scope has neither table, and `is_linked_to`
(capture/src/ask/constraints.rs) takes the other's statement in for neither. `Supposed::rows` then finds it `passed_over`, and assumes that "that capture's
database has taken both statements in".

**Fix.** The check belongs to the database of the statement that may break the key, which borrows the earlier edits of the other table from the capture that has it (`capture/src/ask/constraints/borrowed.rs`). It leaves a check to another only if that has the statement among its own suspects, and it is an error if none takes it. Binding the other statement to today's table was the first idea, but would have needed a right to that table.

**Test.** `golden/key_between_two_captures.slt`.

**Cost.** The query of the check that was skipped.
