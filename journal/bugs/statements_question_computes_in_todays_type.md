# A statement's question computed in a column's type of today

State: mended
Class: wrong
Found by: a tester (a model) of the fixes, as a lead

**How it showed.** After an `integer` became a `numeric`, `fee / 2 * 100` was 450 in a question and 400 in a plain subquery. Version 0.4 has it too.

**Cause.** The captured rows were cast to today's types, as they are for an axis, which is described before it runs.

**Fix.** A statement's question has the captured types (`Call::has_captured_types`), so it is also answered after a type has narrowed.
[An exploration's questions](question_under_an_exploration_still_computes_in_todays_type.md) were left out at first.

**Test.** `golden/question_after_an_alter.slt`.

**Cost.** None.
