# An accepted capture's old terms met new time-zone rules in another part of a statement

State: mended
Class: wrong
Found by: a tester (a model) of the fixes, as a lead

**How it showed.** The two were subtracted from each other in a `SELECT` that takes its zones from rows, around or beside a question in `FROM`, and beside a newer capture.

**Cause.** Only the zones that the capture's own `SELECT` named were held against its terms.

**Fix.** A statement has one record of the old and the new rules that its parts have taken (`statement/src/editions.rs`). It gets `WI001` if they differ.
A capture whose own `SELECT` shows that beforehand counts as not declared, and is rerun.

**Test.** `time_zones::accepted_terms_answer_just_the_scenarios_that_take_no_new_rules`.

**Cost.** Such statements are rerun or refused until the capture is refreshed.
