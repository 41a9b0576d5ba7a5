# relaxed_sql reads today's clock if now() or current_date is inside a function

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So once time has passed, it does not give the row that it explains. A trial that was running at the capture has ended. WHY NOT says that
dropping `paid` brings its row, and that SQL gives none, here as on PostgreSQL. Control: the function's words in the place of the call.

**Cause.** the Editor writes the literal into the carried definition. with_plain_calls in capture/src/why_not/written.rs then drops that definition, since
today's equals the captured one.

**Fix.** None yet.

**Test.** `bugs/long/wrong/relaxed_sql_drops_what_it_wrote_into_a_function.py`, which is expected to fail.
