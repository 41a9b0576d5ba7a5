# A division by zero in the 70th materialised WITH query is not raised, though that of the 10th is

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Checks::add` (crates/algebra/src/side_checks/mod.rs) drops every check after the 64th.

**Fix.** None yet.

**Test.** `bugs/open/wrong/side_checks_after_the_64th_are_dropped.py`, which is expected to fail.
