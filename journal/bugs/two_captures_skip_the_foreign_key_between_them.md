# A scenario that breaks a foreign key gets figures, if the SELECT reads one capture of the child and another of the parent

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** each capture leaves the check to the other. Every statement is some capture's, so the scope has neither table, and `is_linked_to`
(capture/src/ask/constraints.rs) takes the other's statement in for neither. `Supposed::rows` then finds it `passed_over`, and assumes that "that capture's
database has taken both statements in".

**Fix.** None yet.

**Test.** `bugs/open/wrong/two_captures_skip_the_foreign_key_between_them.py`, which is expected to fail.
