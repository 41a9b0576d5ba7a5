# An accepted capture's terms met the new rules in the `SELECT`, or in a question's axis

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** Each gave a figure of neither edition.

**Cause.** Only the scenario's zones were looked at, and an inner axis told its zones only to its own points.

**Fix.** An axis tells them outwards too. A `SELECT` that names a zone which is known to have changed has the capture rerun.

**Test.** `time_zones::accepted_terms_answer_just_the_scenarios_that_take_no_new_rules`.

**Cost.** Such a `SELECT` gets `WI001` if the tables are gone. One that takes its zones from rows is not caught, nor one around a question in `FROM`, nor a join to a capture that has the new rules.
