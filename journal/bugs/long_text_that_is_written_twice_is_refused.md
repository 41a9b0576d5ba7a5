# A long text on the way to a result is refused if the query has it twice

State: open
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** `max(md5(x))` and `max(length(x))` of a computed text of 30 kB are each answered. Together they get `53200`.

**Cause.** Not confirmed. Probably the common part becomes a column of its own, which [is not computed in pieces](long_intermediate_texts_are_refused.md).

**Fix.** None was tried. The table executor would have to cut the batch.

**Test.** `bugs/open/refused/long_text_that_is_written_twice_is_refused.py`.

**Cost.** None.
