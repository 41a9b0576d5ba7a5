# A question in `FROM` brought the session's scenario, though it read no capture

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** Under `SET scenario`, `TABLE p` gave 10, and `SELECT price FROM p, answer('SELECT 1')` gave the scenario's 20.

**Cause.** Only a statement that reads a capture begins with that scenario, and every question counted as one that may.

**Fix.** The questions are looked into, with their views, scenarios and own questions (`reads_capture` in `session/src/names.rs`).

**Test.** `crates/whatif/tests/golden/session_scenario_needs_a_capture.slt`.

**Cost.** Under `SET scenario`, a question's names are looked up once more.
