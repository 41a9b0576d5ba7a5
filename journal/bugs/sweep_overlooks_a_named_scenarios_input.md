# A sweep overlooked an input that its named scenario used

State: mended
Class: refused
Found by: a tester (a model) of questions

**How it showed.** `42P02`, if the capture was read through a question, or the input went into a table that a later statement read.

**Cause.** A named scenario's statement counted only if the `SELECT` itself named its table or a capture of it.

**Fix.** `is_used` goes backwards through the statements, and gathers what they and their questions read.

**Test.** `questions::a_named_scenario_is_swept_as_its_statements_are`.

**Cost.** None.
