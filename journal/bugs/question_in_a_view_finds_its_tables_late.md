# A question in a view's `FROM` looked up its names each time that it was read

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A view over `(WHAT IF (…) SELECT * FROM sums)` gave the rows of `other.sums` to a session whose `search_path` began with `other`. After a rename of a table that such a question reads, the view got `42P01`.

**Cause.** A question in parentheses is read as `answer('its text')`, and bare names in strings follow the search path of whoever asks.

**Fix.** The view is kept with a schema before every name in its questions, a scenario's targets too. They are found as the statement itself finds them, so an analyst's capture decides nothing.
A table is followed through a rename by its id, and a view by its new name (`tables/src/questions.rs`). If a capture that the question reads has since been refreshed over another table of the old name, the name stands for that one, or the scenario would have no effect.
That holds for a capture behind other views too, which the first fix missed. A view with a named scenario gets `42P09` once another takes the name of a table that its question reads.
A call that is written out, as `answer('…')`, is a string like any other. For views of earlier versions, see [`older_records_keep_their_mistakes`](older_records_keep_their_mistakes.md).

An earlier attempt refused a view whose names had come to mean something else. It refused right answers too, and was not kept.

**Test.** `crates/whatif/tests/golden/view_binds_its_question.slt`.

**Cost.** A lasting view whose question names a temporary table is refused, as any other is.
