# A declared scenario that changes 300 of 500 rates, a statement each, takes 10 ms

State: mended
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** With CHECK (rate >= 0) it takes over ten seconds.

**Cause.** `check_suspect` in capture/src/ask/constraints.rs checks each statement by itself, over a plan with all the earlier edits (`Change::of_edit`), which
it prunes and runs on single values (`AtHand`). So the time grows faster than the square of the statements.

**Fix.** One pass for each table acquits many statements together (`constraints/src/together.rs`). What it cannot acquit is halved, down to the check of single statements, so errors are as they were. [The decision](../no-dearer-than-a-rerun.md) has the figures.

**Test.** `many_statements_are_checked_in_a_few_queries`, and `the_first_of_many_statements_to_break_a_constraint_fails_though_a_later_one_mends_it`.

**Cost.** A scenario that does break a constraint takes a pass for each halving. Statements are still checked apart if they set a unique key, compute a foreign key, or take turns with other kinds of statement under one.
