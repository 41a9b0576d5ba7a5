# COMPARE over a question in FROM showed the scenario's figures on both sides

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Every row was `same`. A question inside a scenario's statement did not see the statements before it.

**Cause.** A question in `FROM` was run once, under the whole outer scenario.

**Fix.** `COMPARE`, `SWEEP` and `SEEK` ask it again under each of their scenarios. One in a scenario's statement stands
under the statements before that.

**Test.** `crates/whatif/tests/golden/scenario_is_never_passed_over.slt`.

**Cost.** The inner question runs once for each side or point. The same text in two places that have different scenarios
gets `0A000`.
