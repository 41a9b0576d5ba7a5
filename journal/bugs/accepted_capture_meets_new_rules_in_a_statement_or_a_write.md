# An accepted capture's old terms met new time-zone rules in a scenario's statement, and in a write

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions

**How it showed.** A difference that is 0 in either edition was 200, and an `UPDATE` stored it.

**Cause.** [The statement's record](accepted_capture_meets_new_rules_in_another_part.md) was told only of what a `SELECT` takes.

**Fix.** Statements and writes are bound through `Call::bind`, which tells it.

**Test.** `time_zones::accepted_terms_answer_just_the_scenarios_that_take_no_new_rules`.

**Cost.** They get `WI001` until the capture is refreshed.
