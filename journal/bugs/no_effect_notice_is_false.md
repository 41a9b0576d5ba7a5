# A change that took effect was said to have none

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** `WHAT IF (UPDATE z …; UPDATE p SET price = (SELECT x FROM answer('TABLE z'))) TABLE p` gave the right rows, and the notice that changing `z` has no effect. A question in `FROM` said the same of a table that only the statement around it read.

**Cause.** Each statement went by what it read itself, and knew only of the questions in its query.

**Fix.** A statement leaves the changes before a question to that question, whose notice speaks only for itself (`capture/src/ask/question.rs`).

**Test.** `no_notice_denies_a_change_that_reaches_the_answer` in `crates/session/tests/it/versions.rs`.

**Cost.** None.
