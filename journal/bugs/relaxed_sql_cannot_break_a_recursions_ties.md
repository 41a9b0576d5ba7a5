# WHY NOT explains a row of a recursion under a LIMIT or row_number(), and relaxed_sql does not give that row on PostgreSQL

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Known from journal/recursion.md. We take the rows of one round by their values, and PostgreSQL as its join gives them. The SQL numbers the
recursion's rows as they come. Control: an ORDER BY before the LIMIT.

**Cause.** order_of_recursion in language/src/build/inherit.rs leaves a row's partners tied, and relaxable/numbering.rs has no way to write the round.

**Fix.** None yet.

**Test.** `bugs/open/wrong/relaxed_sql_cannot_break_a_recursions_ties.py`, which is expected to fail.
