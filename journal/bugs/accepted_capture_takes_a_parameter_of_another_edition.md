# An accepted capture took a bound parameter that was read by the new rules

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** `at < $1::timestamptz` with a time in the changed zone gave a figure of neither edition.

**Cause.** The argument is read at `Bind`, before a scenario's zones are noted.

**Fix.** The portal keeps the zones of its arguments, and they count for its scenarios.

**Test.** `time_zones::accepted_terms_answer_just_the_scenarios_that_take_no_new_rules`.

**Cost.** None.
