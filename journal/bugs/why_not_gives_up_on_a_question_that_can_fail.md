# WHY NOT gave 53400 where only one of many operators could affect the row

State: mended
Class: refused
Found by: the readers of version 0.2

**How it showed.** With 23 operators and the question `g * 2 = 2 AND s = 7`.

**Cause.** A condition that can fail stayed above the groups, so it ruled no operator out.

**Fix.** The trials first try the question with each conjunct as low as its columns allow. If that fails, they go on as
before.

**Test.** `a_question_that_can_fail_still_rules_operators_out` in `crates/whatif/tests/it/why_not.rs`.

**Cost.** None.
