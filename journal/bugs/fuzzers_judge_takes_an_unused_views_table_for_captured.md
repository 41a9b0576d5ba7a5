# The fuzzer's judge reports a right answer at seed 21300152

State: open
Class: checks
Found by: the fuzzer, seed 21300152

**How it showed.** The scenario reads a table that only an unused view mentions, between a `DELETE` from it and the refresh. We read it as it is now, as the manual says ([the run](../fuzzing.md)).

**Cause.** The judge takes that table for one of the capture's, and expects it as it was.

**Fix.** None yet. The judge should count only the tables that the query reads.

**Test.** None but that seed of `whatif-bench fuzz`, which no test runs.

**Cost.** None.
