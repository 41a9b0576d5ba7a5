# With a named scenario first in search_path, a capture answered with its baseline

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `SET search_path = doubled, public; SELECT * FROM total` gave the baseline.

**Cause.** The search path dropped every name that was no ordinary schema.

**Fix.** A bare capture is `scenario.capture` there (`session/src/scenario_path.rs`). A statement that would give that a
further scenario gets `0A000`. `"$user"` never stands for a scenario.

**Test.** `crates/whatif/tests/golden/scenario_is_never_passed_over.slt`.

**Cost.** One look-up for each schema in a path other than the default.
