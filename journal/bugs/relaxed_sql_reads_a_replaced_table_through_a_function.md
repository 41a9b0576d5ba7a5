# After a table is renamed and replaced, relaxed_sql reads the new one through a function with a quoted body, and lacks the row

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A lead in journal/leads.md. The explanation has the fee 20, and its SQL gives 99, here as on PostgreSQL. Two columns that swap names do the
same. Control: the table is left as it is.

**Cause.** with_plain_calls in capture/src/why_not/written.rs compares the definitions' texts with those captured, and not what their names stand for.

**Fix.** The calls are plain only if the query is bound to the same plan with today's definitions as with those that it carries. Both have today's names, so a name that has passed on shows.

**Test.** `overloads.rs` (`relaxed_sql_has_a_plain_call_only_if_that_gives_the_row`).

**Cost.** Two more bindings for each explanation with a call. SQL that carries a definition runs here, and not on PostgreSQL; that is now so also for a function that reads the clock.
