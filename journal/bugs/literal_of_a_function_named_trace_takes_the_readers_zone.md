# In a view, the literal argument of a user's function named `trace`, `answer` or `sources` is read in the reader's time zone

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `with_literals_as_stored` (crates/language/src/stored_literal.rs) takes a string after any such word and a parenthesis for SQL.

**Fix.** None yet.

**Test.** `bugs/open/wrong/literal_of_a_function_named_trace_takes_the_readers_zone.py`, which is expected to fail.
