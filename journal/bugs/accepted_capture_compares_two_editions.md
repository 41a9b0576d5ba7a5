# `COMPARE` on an accepted capture had its sides in two editions of a time zone

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** After new rules and `ACCEPT`, an undeclared scenario that changed no value was said to move fees from one month to the next.

**Cause.** The baseline came from the terms, with the old rules, and the scenario from a rerun, with the new. Nothing held one statement to one choice.

**Fix.** A statement notes how it has answered each such capture (`Asked::note_edition`), and gets `WI001` if it needs the other way too. The old rules
are gone, so no rerun can take them. To rerun both sides would undo `ACCEPT`, and give a baseline that is not the capture's.

**Test.** `time_zones::a_whole_definition_and_a_whole_statement_go_by_one_edition`.

**Cost.** That statement is refused until the capture is refreshed.
