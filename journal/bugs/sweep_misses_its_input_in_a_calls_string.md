# A sweep missed its input in a call's string

State: mended
Class: refused
Found by: a tester (a model) of the mended questions, refreshes and types

**How it showed.** `42P02` if only `what_if()`, `sources()` or `scenario.capture` read the input, and whenever `trace()` or `why_not()` did.

**Cause.** The first three were not looked into. The other two ran once, before there was a point.

**Fix.** A call that reads an input counts as using it, and `trace()` and `why_not()` are asked at each point if their strings have it. They do not look for it in a named scenario.

**Test.** `questions::each_point_equals_its_scenario_written_out`.

**Cost.** None.
