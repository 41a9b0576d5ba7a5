# A long text on the way to a result is refused if the query has it twice

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** `max(md5(x))` and `max(length(x))` of a computed text of 30 kB are each answered. Together they get `53200`.

**Cause.** The common part becomes a column of its own, which [was not computed in pieces](long_intermediate_texts_are_refused.md).

**Fix.** After that error, the table executor's step takes its rows 128 at a time (`Feed` in `table_executor/src/compute.rs`). That also serves a long text that a subquery hands on.

**Test.** `limits::a_long_text_can_be_used_twice_and_handed_on` in `session`.

**Cost.** None.
