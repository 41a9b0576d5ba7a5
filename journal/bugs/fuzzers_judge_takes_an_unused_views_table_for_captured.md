# The fuzzer's judge reports a right answer at seed 21300152

State: mended
Class: checks
Found by: the fuzzer, seed 21300152

**How it showed.** The scenario reads a table that only an unused view mentions, between a `DELETE` from it and the refresh. We read it as it is now, as the manual says ([the run](../fuzzing.md)).

**Cause.** The judge takes that table for one of the capture's, and expects it as it was.

**Fix.** Until the refresh, PostgreSQL has the capture's tables as they were, and the others as they are.

**Test.** `fuzz::a_change_of_a_table_that_only_an_unused_view_reads`, which runs that seed.

**Cost.** None.
