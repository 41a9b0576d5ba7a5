# `trace()` beside an accepted capture mixed two editions of a time zone

State: mended
Class: wrong
Found by: a tester (a model) of the mended questions, refreshes and types

**How it showed.** One row had 25 calls by the capture's terms, and 26 by its trace.

**Cause.** `trace()` reads the pinned tables under the new rules, and did not note that.

**Fix.** It notes its edition as a rerun does, so the statement gets `WI001`.

**Test.** `time_zones::a_whole_definition_and_a_whole_statement_go_by_one_edition`.

**Cost.** That statement is refused until the capture is refreshed.
