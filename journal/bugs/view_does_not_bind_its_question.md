# A view did not keep the columns that a question in its `FROM` read

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `CREATE VIEW v (m, n) AS SELECT * FROM (WHAT IF (…) SELECT * FROM sums) q`. After `CREATE OR REPLACE CAPTURE sums` with its columns in another order, `m` and `n` had each other's values.

**Cause.** A question in parentheses is read as `answer('its text')`. What stands in a string is read anew each time, and was not among a view's inputs.

**Fix.** A view records the columns of what its questions read (`View::in_questions`). If those have moved, or have changed at all and the question has a `*`, a subquery brings the old ones back by name
(`tables/src/views.rs`). Otherwise the question stays as written. What is left is `question_in_a_view_finds_its_tables_late`.

**Test.** `crates/whatif/tests/golden/view_over_a_question.slt`.

**Cost.** An optional field in a view's record, which a view of an earlier version lacks. A view whose question has a `*` gets `42703` once a column of anything that the question reads is dropped or renamed, even one that it does not use.
