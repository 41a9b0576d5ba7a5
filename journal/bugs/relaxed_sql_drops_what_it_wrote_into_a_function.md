# relaxed_sql reads today's clock if now() or current_date is inside a function

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So once time has passed, it does not give the row that it explains. A trial that was running at the capture has ended. WHY NOT says that
dropping `paid` brings its row, and that SQL gives none, here as on PostgreSQL. Control: the function's words in the place of the call.

**Cause.** the Editor writes the literal into the carried definition. with_plain_calls in capture/src/why_not/written.rs then drops that definition, since
today's equals the captured one.

**Fix.** The calls are plain only if the query is bound to the same plan with today's definitions as with those that it carries. Both have today's names, so a name that has passed on shows.

**Test.** `overloads.rs` (`relaxed_sql_has_a_plain_call_only_if_that_gives_the_row`).

**Cost.** Two more bindings for each explanation with a call. SQL that carries a definition runs here, and not on PostgreSQL; that is now so also for a function that reads the clock.
