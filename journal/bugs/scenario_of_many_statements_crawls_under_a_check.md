# A declared scenario that changes 300 of 500 rates, a statement each, takes 10 ms

State: open
Class: slow
Found by: a tester of 0.6 (a model)

**How it showed.** With CHECK (rate >= 0) it takes over ten seconds.

**Cause.** `check_suspect` in capture/src/ask/constraints.rs checks each statement by itself, over a plan with all the earlier edits (`Change::of_edit`), which
it prunes and runs on single values (`AtHand`). So the time grows faster than the square of the statements.

**Fix.** None yet.

**Test.** `bugs/long/slow/scenario_of_many_statements_crawls_under_a_check.py`, which is expected to fail.
